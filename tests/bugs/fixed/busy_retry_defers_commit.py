"""The retry of an autocommit write succeeds with no commit if two statements got SQLITE_BUSY.

With --control, the second statement is reset.
"""

import _sqlite3
import ctypes
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

OPEN_READWRITE_URI = 0x42


def main():
    with start_services() as nodes:
        other = connect_database(nodes.file)
        other.execute("CREATE TABLE payments (amount)")
        host = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
        handle, insert, begin = (ctypes.c_void_p() for _ in range(3))
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary".encode()
        assert host.sqlite3_open_v2(uri, ctypes.byref(handle), OPEN_READWRITE_URI, None) == 0
        statements = {b"INSERT INTO payments VALUES (30)": insert, b"BEGIN IMMEDIATE": begin}
        other.execute("BEGIN IMMEDIATE")
        for sql, statement in statements.items():
            assert host.sqlite3_prepare_v2(handle, sql, -1, ctypes.byref(statement), None) == 0
            assert host.sqlite3_step(statement) == sqlite3.SQLITE_BUSY
        other.execute("ROLLBACK")
        if IS_CONTROL:
            host.sqlite3_reset(begin)
        is_done = host.sqlite3_step(insert) == sqlite3.SQLITE_DONE
        assert host.sqlite3_get_autocommit(handle)
        (row_count,) = other.execute("SELECT count(*) FROM payments").fetchone()
    print(f"expected: a committed row or an error; actual: {row_count=} {is_done=}")
    return int(row_count != int(is_done))


run_main(main)
