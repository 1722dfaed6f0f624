"""An autocommit write must be durable when it succeeds, behind one that got SQLITE_BUSY and is not reset.

With --control, that statement is reset.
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
        handle, statement = ctypes.c_void_p(), ctypes.c_void_p()
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary".encode()
        assert host.sqlite3_open_v2(uri, ctypes.byref(handle), OPEN_READWRITE_URI, None) == 0
        sql = b"INSERT INTO payments VALUES (30)"
        assert host.sqlite3_prepare_v2(handle, sql, -1, ctypes.byref(statement), None) == 0
        other.execute("BEGIN IMMEDIATE")
        assert host.sqlite3_step(statement) == sqlite3.SQLITE_BUSY
        other.execute("ROLLBACK")
        if IS_CONTROL:
            host.sqlite3_reset(statement)
        code = host.sqlite3_exec(handle, sql, None, None, None)
        (row_count,) = other.execute("SELECT count(*) FROM payments").fetchone()
        # The retry needs no reset.
        assert host.sqlite3_step(statement) == sqlite3.SQLITE_DONE
        assert host.sqlite3_exec(handle, sql, None, None, None) == 0
    print(f"expected: a committed row or an error; actual: {row_count=} {code=}")
    return int(row_count != int(code == 0))


run_main(main)
