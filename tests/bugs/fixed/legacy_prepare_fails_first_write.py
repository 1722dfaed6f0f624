"""With `sqlite3_prepare`, a connection's first write in a savepoint fails with SQLITE_SCHEMA, although no schema has changed.

So does its first write after BEGIN if it has a trace callback. `--control` uses `sqlite3_prepare_v2`.
"""

import ctypes

import cluster
import sqlite_support

SQLITE = ctypes.CDLL("libsqlite3.so.0")
SQLITE_OPEN_READWRITE_URI = 0x42
TRACE_CALLBACK = ctypes.CFUNCTYPE(ctypes.c_int)(lambda: 0)


def run_statement(connection, sql):
    prepare = SQLITE.sqlite3_prepare_v2 if sqlite_support.IS_CONTROL else SQLITE.sqlite3_prepare
    statement = ctypes.c_void_p()
    assert prepare(connection, sql, -1, ctypes.byref(statement), None) == 0
    SQLITE.sqlite3_step(statement)
    return SQLITE.sqlite3_finalize(statement)


def main():
    parameters, codes = "node=primary&role=primary", {}
    with cluster.Cluster("--replicas", 0).create() as nodes:
        sqlite_support.connect_database(nodes.file, parameters).execute("CREATE TABLE accounts (balance)")
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&{parameters}".encode()
        for begin_sql in (b"SAVEPOINT a", b"BEGIN"):
            connection = ctypes.c_void_p()
            assert SQLITE.sqlite3_open_v2(uri, ctypes.byref(connection), SQLITE_OPEN_READWRITE_URI, None) == 0
            if begin_sql == b"BEGIN":
                SQLITE.sqlite3_trace_v2(connection, 1, TRACE_CALLBACK, None)
            statements = (begin_sql, b"INSERT INTO accounts VALUES (100)", b"COMMIT")
            codes[begin_sql] = [run_statement(connection, sql) for sql in statements]
            SQLITE.sqlite3_close(connection)
    print(f"expected: only 0; actual: {codes=}")
    return int(any(map(any, codes.values())))


sqlite_support.run_main(main)
