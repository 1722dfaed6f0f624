"""PRAGMA query_only returns 1 if it is prepared behind an unfinished RETURNING, and run after its end.

The RETURNING writes an attached database. With --control, the pragma is prepared after its end.
"""

import _sqlite3
import ctypes
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

OPEN_FLAGS = 0x46  # SQLITE_OPEN_URI | SQLITE_OPEN_CREATE | SQLITE_OPEN_READWRITE


def main():
    # Python's module cannot prepare a statement without running it.
    host, connection = ctypes.CDLL(getattr(_sqlite3, "__file__", None)), ctypes.c_void_p()

    def prepare_statement(sql):
        statement = ctypes.c_void_p()
        code = host.sqlite3_prepare_v2(connection, sql.encode(), -1, ctypes.byref(statement), None)
        assert code == sqlite3.SQLITE_OK, f"{code=} {sql=}"
        return statement

    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.execute("CREATE TABLE orders (id)")
        assert host.sqlite3_open_v2(b":memory:", ctypes.byref(connection), OPEN_FLAGS, None) == 0
        parameters = "role=primary&allow_attach=1&autocommit_returning=1"
        attach = f"ATTACH 'file:bank?vfs=porthold&cluster={nodes.file}&{parameters}' AS bank"
        assert host.sqlite3_step(prepare_statement(attach)) == sqlite3.SQLITE_DONE
        returning = prepare_statement("INSERT INTO orders VALUES (1) RETURNING id")
        assert host.sqlite3_step(returning) == sqlite3.SQLITE_ROW
        early_pragma = None if IS_CONTROL else prepare_statement("PRAGMA query_only")
        assert host.sqlite3_step(returning) == sqlite3.SQLITE_DONE
        pragma = early_pragma or prepare_statement("PRAGMA query_only")
        assert host.sqlite3_step(pragma) == sqlite3.SQLITE_ROW
        query_only = host.sqlite3_column_int(pragma, 0)
    print(f"expected: query_only=0; actual: {query_only=}")
    return int(query_only != 0)


run_main(main)
