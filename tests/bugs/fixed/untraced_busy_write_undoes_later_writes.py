"""In a transaction, the reset of a write that got SQLITE_BUSY from an attached file must undo no later write.

SQLite 3.40 does so on a local file. With --control, the busy write is reset at once.
"""

import _sqlite3
import ctypes
import itertools
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

OPEN_READWRITE_URI = 0x42
HOST = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
# The number of virtual tables in the transaction before its first write. Five fill SQLite's array.
VIRTUAL_TABLE_COUNTS = [0, 1, 5]


def try_sql(handle, sql):
    return HOST.sqlite3_exec(handle, sql.encode(), None, None, None)


def run_sql(handle, sql):
    code = try_sql(handle, sql)
    assert code == sqlite3.SQLITE_OK, f"{sql=} {code=}"


def run_transaction(handle, local, attach_sql, is_traced, has_write_lock, target, table_count):
    """Commits the amounts 20 and 21 between the busy step of a write to `target` and its reset."""
    run_sql(handle, "DELETE FROM payments; BEGIN")
    for index in range(table_count):
        run_sql(handle, f"INSERT INTO notes_{index} VALUES ('word')")
    if has_write_lock:
        run_sql(handle, "INSERT INTO payments VALUES (10); DELETE FROM payments WHERE amount = 10")
    if not is_traced:
        HOST.sqlite3_trace_v2(handle, 0, None, None)
    run_sql(handle, attach_sql)
    copy = ctypes.c_void_p()
    sql = f"INSERT INTO {target} SELECT amount FROM requests".encode()
    assert HOST.sqlite3_prepare_v2(handle, sql, -1, ctypes.byref(copy), None) == 0
    if not is_traced:
        HOST.sqlite3_trace_v2(handle, 0, None, None)
    local.execute("BEGIN EXCLUSIVE")
    assert HOST.sqlite3_step(copy) == sqlite3.SQLITE_BUSY
    local.execute("ROLLBACK")
    if IS_CONTROL:
        HOST.sqlite3_reset(copy)
    payment_sql = "INSERT INTO payments VALUES (20), (21)"
    code = try_sql(handle, payment_sql)
    HOST.sqlite3_finalize(copy)
    if code != sqlite3.SQLITE_OK:
        # Only a busy write that precedes every lock of the file is unobserved.
        assert code == sqlite3.SQLITE_PERM, f"{code=}"
        assert not is_traced and not has_write_lock and target == "drafts"
        run_sql(handle, payment_sql)
    run_sql(handle, "COMMIT; DETACH local")


def main():
    failed_cases = []
    with start_services() as nodes:
        reader = connect_database(nodes.file)
        reader.execute("CREATE TABLE payments (amount UNIQUE)")
        local = sqlite3.connect(f"{nodes.directory}/local.db", isolation_level=None)
        local.execute("CREATE TABLE requests AS SELECT 30 AS amount")
        attach_sql = f"ATTACH '{nodes.directory}/local.db' AS local"
        for option in ["", "&autocommit_returning=1"]:
            handle = ctypes.c_void_p()
            uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary{option}".encode()
            assert HOST.sqlite3_open_v2(uri, ctypes.byref(handle), OPEN_READWRITE_URI, None) == 0
            run_sql(handle, "CREATE TABLE temp.drafts (amount UNIQUE)")
            for index in range(max(VIRTUAL_TABLE_COUNTS)):
                run_sql(handle, f"CREATE VIRTUAL TABLE temp.notes_{index} USING fts5(text)")
            for case in itertools.product(
                [False, True], [False, True], ["payments", "drafts"], VIRTUAL_TABLE_COUNTS
            ):
                run_transaction(handle, local, attach_sql, *case)
                if reader.execute("SELECT * FROM payments ORDER BY 1").fetchall() != [(20,), (21,)]:
                    failed_cases.append((option, *case))
            assert HOST.sqlite3_close(handle) == sqlite3.SQLITE_OK
    print(f"expected: both rows in each case; actual: {len(failed_cases)=} {failed_cases=}")
    return int(bool(failed_cases))


run_main(main)
