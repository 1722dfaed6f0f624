"""A write must be durable when it succeeds, after another got SQLITE_BUSY from an attached file.

That one has the write lock, and is not reset. Either a new trace callback hides the next write, or its own
retry runs behind a later cursor. With --control, it is reset.
"""

import _sqlite3
import ctypes
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

OPEN_READWRITE_URI = 0x42
HOST = ctypes.CDLL(getattr(_sqlite3, "__file__", None))


def prepare_statement(handle, sql):
    statement = ctypes.c_void_p()
    assert HOST.sqlite3_prepare_v2(handle, sql, -1, ctypes.byref(statement), None) == 0
    return statement


def main():
    results = []
    with start_services() as nodes:
        reader = connect_database(nodes.file)
        reader.execute("CREATE TABLE payments (amount)")
        local = sqlite3.connect(f"{nodes.directory}/local.db", isolation_level=None)
        local.execute("CREATE TABLE requests AS SELECT 30 AS amount")
        handle = ctypes.c_void_p()
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary".encode()
        assert HOST.sqlite3_open_v2(uri, ctypes.byref(handle), OPEN_READWRITE_URI, None) == 0
        setup = f"ATTACH '{nodes.directory}/local.db' AS local; SELECT * FROM payments".encode()
        assert HOST.sqlite3_exec(handle, setup, None, None, None) == 0
        for trigger in ["trace", "cursor", "retry"]:
            copy = prepare_statement(handle, b"INSERT INTO payments SELECT amount FROM requests")
            local.execute("BEGIN EXCLUSIVE")
            assert HOST.sqlite3_step(copy) == sqlite3.SQLITE_BUSY
            local.execute("ROLLBACK")
            if IS_CONTROL:
                HOST.sqlite3_reset(copy)
            insert = prepare_statement(handle, b"INSERT INTO payments VALUES (30)")
            pragma = prepare_statement(handle, b"PRAGMA journal_mode")
            if trigger == "trace":
                HOST.sqlite3_trace_v2(handle, 0, None, None)
            if trigger == "cursor":
                assert HOST.sqlite3_step(pragma) == sqlite3.SQLITE_ROW
            is_done = HOST.sqlite3_step(insert if trigger == "trace" else copy) == sqlite3.SQLITE_DONE
            assert is_done or trigger != "retry", "a plain retry needs no reset"
            (row_count,) = reader.execute("SELECT count(*) FROM payments").fetchone()
            results.append((int(is_done), row_count))
            for statement in [copy, insert, pragma]:
                HOST.sqlite3_finalize(statement)
            reader.execute("DELETE FROM payments")
    print(f"expected: a committed row for each success; actual: {results=}")
    return int(any(success_count != row_count for success_count, row_count in results))


run_main(main)
