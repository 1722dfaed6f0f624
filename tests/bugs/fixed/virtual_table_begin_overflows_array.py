"""A virtual table whose xBegin takes the write lock must not overflow SQLite's array of the transaction's tables.

The overflow aborts a SQLite with no lookaside memory, such as Debian's. With --control, the lock precedes xBegin.
"""

import _sqlite3
import ctypes
import multiprocessing
import sqlite3
from ctypes import CFUNCTYPE, POINTER, c_int, c_void_p

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

OPEN_READWRITE_URI = 0x42
HOST = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
# SQLite grows the array in steps of five.
TABLE_COUNT = 11
HANDLE = c_void_p()
TABLE = (c_void_p * 3)()
AUDIT_SQL = "INSERT INTO audit VALUES (1)"
BEGIN_STATEMENTS = [AUDIT_SQL]
# After this many tables, SQLite's own array has room for both the table and the one that its xBegin writes.
NESTED_EARLIER_COUNTS = [3, 8]


def run_sql(sql):
    code = HOST.sqlite3_exec(HANDLE, sql.encode(), None, None, None)
    assert code == sqlite3.SQLITE_OK, f"{sql=} {code=}"


@CFUNCTYPE(c_int, c_void_p, c_void_p, c_int, c_void_p, POINTER(c_void_p), c_void_p)
def connect_table(_handle, _context, _argument_count, _arguments, table, _message):
    table[0] = ctypes.addressof(TABLE)
    return HOST.sqlite3_declare_vtab(HANDLE, b"CREATE TABLE audited (amount)")


@CFUNCTYPE(c_int)
def begin_transaction():
    return HOST.sqlite3_exec(HANDLE, "; ".join(BEGIN_STATEMENTS).encode(), None, None, None)


@CFUNCTYPE(c_int)
def return_ok():
    return sqlite3.SQLITE_OK


def run_transactions(cluster_file):
    # The fields of sqlite3_module are iVersion, xCreate to xDestroy, seven of cursors, xUpdate and xBegin.
    methods = [1, connect_table, connect_table, *[return_ok] * 3, *[None] * 7, return_ok, begin_transaction]
    module = (c_void_p * 25)(*(ctypes.cast(method, c_void_p) for method in methods))
    uri = f"file:bank?vfs=porthold&cluster={cluster_file}&role=primary".encode()
    assert HOST.sqlite3_open_v2(uri, ctypes.byref(HANDLE), OPEN_READWRITE_URI, None) == 0
    assert HOST.sqlite3_create_module(HANDLE, b"audited", module, None) == 0
    run_sql("CREATE TABLE audit (value); CREATE VIRTUAL TABLE temp.drafts USING audited")
    for index in range(TABLE_COUNT):
        run_sql(f"CREATE VIRTUAL TABLE temp.notes_{index} USING fts5(text)")
    for earlier_count in range(TABLE_COUNT):
        BEGIN_STATEMENTS[:] = [AUDIT_SQL]
        if earlier_count in NESTED_EARLIER_COUNTS and not IS_CONTROL:
            BEGIN_STATEMENTS.append(f"INSERT INTO notes_{earlier_count} VALUES ('word')")
        run_sql("BEGIN IMMEDIATE" if IS_CONTROL else "BEGIN")
        for index in range(TABLE_COUNT):
            if index == earlier_count:
                run_sql("INSERT INTO drafts VALUES (1)")
            run_sql(f"INSERT INTO notes_{index} VALUES ('word')")
        run_sql("COMMIT")
    assert HOST.sqlite3_close(HANDLE) == sqlite3.SQLITE_OK


def main():
    with start_services() as nodes:
        child = multiprocessing.get_context("fork").Process(target=run_transactions, args=[nodes.file])
        child.start()
        child.join()
        reader = connect_database(nodes.file, "role=replica&consistency=latest")
        (row_count,) = reader.execute("SELECT count(*) FROM audit").fetchone()
    print(f"expected: exit code 0 and {TABLE_COUNT} rows; actual: {child.exitcode=} {row_count=}")
    return int(child.exitcode != 0 or row_count != TABLE_COUNT)


run_main(main)
