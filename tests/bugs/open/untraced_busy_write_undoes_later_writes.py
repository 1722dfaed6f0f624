"""In a transaction, the reset of a write that got SQLITE_BUSY from an attached file undoes later writes.

SQLite 3.40 does so on a local file too. The library prevents it unless a new trace callback has
suspended its checks. With --control, the callback is not changed.
"""

import _sqlite3
import ctypes
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

OPEN_READWRITE_URI = 0x42
HOST = ctypes.CDLL(getattr(_sqlite3, "__file__", None))


def run_sql(handle, sql):
    assert HOST.sqlite3_exec(handle, sql.encode(), None, None, None) == 0, f"{sql=}"


def main():
    with start_services() as nodes:
        reader = connect_database(nodes.file)
        reader.execute("CREATE TABLE payments (amount UNIQUE)")
        local = sqlite3.connect(f"{nodes.directory}/local.db", isolation_level=None)
        local.execute("CREATE TABLE requests AS SELECT 30 AS amount")
        handle = ctypes.c_void_p()
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary".encode()
        assert HOST.sqlite3_open_v2(uri, ctypes.byref(handle), OPEN_READWRITE_URI, None) == 0
        run_sql(handle, f"ATTACH '{nodes.directory}/local.db' AS local")
        run_sql(handle, "BEGIN; INSERT INTO payments VALUES (10)")
        copy = ctypes.c_void_p()
        sql = b"INSERT INTO payments SELECT amount FROM requests"
        assert HOST.sqlite3_prepare_v2(handle, sql, -1, ctypes.byref(copy), None) == 0
        if not IS_CONTROL:
            HOST.sqlite3_trace_v2(handle, 0, None, None)
        local.execute("BEGIN EXCLUSIVE")
        assert HOST.sqlite3_step(copy) == sqlite3.SQLITE_BUSY
        run_sql(handle, "INSERT INTO payments VALUES (20)")
        HOST.sqlite3_finalize(copy)
        run_sql(handle, "COMMIT")
        (row_count,) = reader.execute("SELECT count(*) FROM payments").fetchone()
    print(f"expected: both rows; actual: {row_count=}")
    return int(row_count != 2)


run_main(main)
