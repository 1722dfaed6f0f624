"""A transaction with no savepoint observer must not commit without the writes that a late reset has undone.

A failed sqlite3_close removes the observer, and a virtual table's xSync can take the write lock without one.
With --control, the busy write is reset at once.
"""

import _sqlite3
import ctypes
import itertools
import sqlite3
from ctypes import CFUNCTYPE, POINTER, c_int, c_void_p

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

OPEN_READWRITE_URI = 0x42
HOST = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
HANDLE = c_void_p()
TABLE = (c_void_p * 3)()
# The results of the next calls of xSync, each of which first writes the main database.
SYNC_RESULTS = []
PAYMENT_SQL = "INSERT INTO payments VALUES (20), (21)"


def try_sql(sql):
    return HOST.sqlite3_exec(HANDLE, sql.encode(), None, None, None)


def run_sql(sql):
    code = try_sql(sql)
    assert code == sqlite3.SQLITE_OK, f"{sql=} {code=}"


def prepare_statement(sql):
    statement = c_void_p()
    assert HOST.sqlite3_prepare_v2(HANDLE, sql.encode(), -1, ctypes.byref(statement), None) == 0
    return statement


@CFUNCTYPE(c_int, c_void_p, c_void_p, c_int, c_void_p, POINTER(c_void_p), c_void_p)
def connect_table(_handle, _context, _argument_count, _arguments, table, _message):
    table[0] = ctypes.addressof(TABLE)
    return HOST.sqlite3_declare_vtab(HANDLE, b"CREATE TABLE audited (amount)")


@CFUNCTYPE(c_int)
def sync_table():
    if not SYNC_RESULTS:
        return sqlite3.SQLITE_OK
    return try_sql("INSERT INTO audit VALUES (1)") or SYNC_RESULTS.pop()


@CFUNCTYPE(c_int)
def return_ok():
    return sqlite3.SQLITE_OK


def fail_close():
    run_sql("INSERT INTO audit VALUES (1)")
    statement = prepare_statement("SELECT 1")
    assert HOST.sqlite3_close(HANDLE) == sqlite3.SQLITE_BUSY
    HOST.sqlite3_finalize(statement)


def fail_commit():
    run_sql("INSERT INTO drafts VALUES (1)")
    SYNC_RESULTS.append(sqlite3.SQLITE_BUSY)
    assert try_sql("COMMIT") == sqlite3.SQLITE_BUSY


def write_behind_busy_write(local):
    copy = prepare_statement("INSERT INTO payments SELECT amount FROM requests")
    HOST.sqlite3_trace_v2(HANDLE, 0, None, None)
    local.execute("BEGIN EXCLUSIVE")
    assert HOST.sqlite3_step(copy) == sqlite3.SQLITE_BUSY
    local.execute("ROLLBACK")
    if IS_CONTROL:
        HOST.sqlite3_reset(copy)
    run_sql(PAYMENT_SQL)
    HOST.sqlite3_finalize(copy)


def main():
    # The fields of sqlite3_module are iVersion, xCreate to xDestroy, seven of cursors, xUpdate, xBegin and xSync.
    methods = [1, connect_table, connect_table, *[return_ok] * 3, *[None] * 7, *[return_ok] * 2, sync_table]
    module = (c_void_p * 25)(*(ctypes.cast(method, c_void_p) for method in methods))
    failed_cases = []
    with start_services() as nodes:
        reader = connect_database(nodes.file)
        reader.executescript("CREATE TABLE payments (amount UNIQUE); CREATE TABLE audit (value)")
        local = sqlite3.connect(f"{nodes.directory}/local.db", isolation_level=None)
        local.execute("CREATE TABLE requests AS SELECT 30 AS amount")
        for option, remove_observer in itertools.product([1, 0], [fail_close, fail_commit]):
            uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&autocommit_returning={option}"
            assert HOST.sqlite3_open_v2(uri.encode(), ctypes.byref(HANDLE), OPEN_READWRITE_URI, None) == 0
            assert HOST.sqlite3_create_module(HANDLE, b"audited", module, None) == 0
            run_sql("CREATE VIRTUAL TABLE temp.drafts USING audited")
            run_sql(f"ATTACH '{nodes.directory}/local.db' AS local")
            run_sql("DELETE FROM payments; BEGIN")
            remove_observer()
            write_behind_busy_write(local)
            code = try_sql("COMMIT")
            rows = reader.execute("SELECT * FROM payments ORDER BY 1").fetchall()
            if (code, rows) not in [(sqlite3.SQLITE_OK, [(20,), (21,)]), (sqlite3.SQLITE_PERM, [])]:
                failed_cases.append((option, remove_observer.__name__, code, rows))
        # With the trace callback unchanged, each write has its end event, so nothing is refused.
        run_sql("DELETE FROM payments; BEGIN")
        fail_commit()
        run_sql(f"{PAYMENT_SQL}; COMMIT")
        HOST.sqlite3_trace_v2(HANDLE, 0, None, None)
        SYNC_RESULTS.append(sqlite3.SQLITE_OK)
        run_sql("INSERT INTO drafts VALUES (1)")
        assert reader.execute("SELECT count(*) FROM payments").fetchone() == (2,)
    print(f"expected: both rows or a refused commit; actual: {failed_cases=}")
    return int(bool(failed_cases))


run_main(main)
