"""A write must commit when it succeeds, after one with no end event got SQLITE_BUSY from an attached file.

SQLite 3.40 keeps that one running, with the write lock. In a transaction, its reset undoes the later write.
It has no end event after a new trace callback, or in a retry. With --control, it is reset at once.
"""

import _sqlite3
import ctypes
import itertools
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

OPEN_READWRITE_URI = 0x42
HOST = ctypes.CDLL(getattr(_sqlite3, "__file__", None))


def run_sql(handle, sql):
    assert HOST.sqlite3_exec(handle, sql.encode(), None, None, None) == 0, f"{sql=}"


def main():
    row_counts = []
    with start_services() as nodes:
        other = connect_database(nodes.file)
        other.execute("CREATE TABLE payments (amount UNIQUE)")
        local = sqlite3.connect(f"{nodes.directory}/local.db", isolation_level=None)
        local.execute("CREATE TABLE requests AS SELECT 30 AS amount")
        handle = ctypes.c_void_p()
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary".encode()
        assert HOST.sqlite3_open_v2(uri, ctypes.byref(handle), OPEN_READWRITE_URI, None) == 0
        run_sql(handle, f"ATTACH '{nodes.directory}/local.db' AS local; SELECT * FROM payments")
        for is_retry, has_transaction in itertools.product([False, True], repeat=2):
            copy = ctypes.c_void_p()
            sql = b"INSERT INTO payments SELECT amount FROM requests"
            assert HOST.sqlite3_prepare_v2(handle, sql, -1, ctypes.byref(copy), None) == 0
            if has_transaction:
                run_sql(handle, "BEGIN")
            if is_retry:
                other.execute("BEGIN IMMEDIATE")
                assert HOST.sqlite3_step(copy) == sqlite3.SQLITE_BUSY
                other.execute("ROLLBACK")
            else:
                HOST.sqlite3_trace_v2(handle, 0, None, None)
            local.execute("BEGIN EXCLUSIVE")
            assert HOST.sqlite3_step(copy) == sqlite3.SQLITE_BUSY
            local.execute("ROLLBACK")
            if IS_CONTROL:
                HOST.sqlite3_reset(copy)
            HOST.sqlite3_trace_v2(handle, 0, None, None)
            run_sql(handle, "INSERT INTO payments VALUES (40)")
            if has_transaction:
                HOST.sqlite3_reset(copy)
                run_sql(handle, "COMMIT")
            row_counts += other.execute("SELECT count(*) FROM payments").fetchone()
            HOST.sqlite3_finalize(copy)
            other.execute("DELETE FROM payments")
    print(f"expected: one row in each case; actual: {row_counts=}")
    return int(row_counts != [1] * 4)


run_main(main)
