"""With autocommit_returning=1, a busy write to a temporary table makes the next transaction's first write fail.

A local file accepts that write and keeps it. With --control, the busy write is reset at once.
"""

import _sqlite3
import ctypes
import sqlite3

from sqlite_support import IS_CONTROL, run_main, start_services

OPEN_READWRITE_URI = 0x42
HOST = ctypes.CDLL(getattr(_sqlite3, "__file__", None))


def main():
    with start_services() as nodes:
        local = sqlite3.connect(f"{nodes.directory}/local.db", isolation_level=None)
        local.execute("CREATE TABLE requests AS SELECT 30 AS amount")
        handle = ctypes.c_void_p()
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&autocommit_returning=1".encode()
        assert HOST.sqlite3_open_v2(uri, ctypes.byref(handle), OPEN_READWRITE_URI, None) == 0
        setup = f"""
            CREATE TABLE payments (amount);
            CREATE TABLE temp.drafts (amount);
            ATTACH '{nodes.directory}/local.db' AS local;
        """
        assert HOST.sqlite3_exec(handle, setup.encode(), None, None, None) == 0
        copy = ctypes.c_void_p()
        sql = b"INSERT INTO drafts SELECT amount FROM requests"
        assert HOST.sqlite3_prepare_v2(handle, sql, -1, ctypes.byref(copy), None) == 0
        local.execute("BEGIN EXCLUSIVE")
        assert HOST.sqlite3_step(copy) == sqlite3.SQLITE_BUSY
        if IS_CONTROL:
            HOST.sqlite3_reset(copy)
        code = HOST.sqlite3_exec(handle, b"BEGIN; INSERT INTO payments VALUES (20)", None, None, None)
    print(f"expected: the write succeeds; actual: {code=}")
    return int(code != sqlite3.SQLITE_OK)


run_main(main)
