"""A full-text table fails to write its pending terms, and the transaction then commits without them or without its rows.

An authorizer, a length limit or a progress handler causes the failure, with and without a new trace callback. SQLite
does the same on a local file. `--control` causes none.
"""

import contextlib
import itertools
import sqlite3

import cluster
import sqlite_support

# The statement that fails. Each transaction begins with `SAVEPOINT first`.
STATEMENTS = ["RELEASE first", "RELEASE second", "SAVEPOINT third", "INSERT INTO codes SELECT random() FROM entries"]
INSTRUCTION_INDEXES = [1, 2, 3, 4, 6, 12, 20, 40]


def deny_shadow_tables(action, table, *_):
    return sqlite3.SQLITE_DENY if action == sqlite3.SQLITE_INSERT and table.startswith("notes_") else sqlite3.SQLITE_OK


@contextlib.contextmanager
def inject_fault(connection, fault):
    old_limit, counter = connection.getlimit(sqlite3.SQLITE_LIMIT_LENGTH), itertools.count(1)
    if fault == "authorizer":
        connection.set_authorizer(deny_shadow_tables)
    elif fault == "limit":
        connection.setlimit(sqlite3.SQLITE_LIMIT_LENGTH, 30)
    else:
        connection.set_progress_handler(lambda: next(counter) == fault, 1)
    yield
    connection.set_authorizer(None)
    connection.setlimit(sqlite3.SQLITE_LIMIT_LENGTH, old_limit)
    connection.set_progress_handler(None, 1)


def run_payment(connection, sql, fault, replaces_trace):
    """Returns the amounts that the results say have committed."""
    for step in ("SAVEPOINT first", "INSERT INTO entries VALUES (-25)", "SAVEPOINT second"):
        connection.execute(step)
    connection.execute("INSERT INTO notes VALUES ('paid')")
    if replaces_trace:
        connection.set_trace_callback(lambda _: None)
    error_name = None
    with inject_fault(connection, fault):
        try:
            connection.execute(sql)
        except sqlite3.Error as error:
            error_name = error.sqlite_errorname
    if not connection.in_transaction:
        # That code means that the interrupt followed the commit.
        return [-25] if error_name in (None, "SQLITE_IOERR_FSYNC") else []
    try:
        connection.execute("INSERT INTO entries VALUES (25)")
        connection.execute("RELEASE first")
    except sqlite3.OperationalError:
        return []
    return [-25, 25]


def is_case_correct(connect, module, sql, fault, replaces_trace):
    with connect() as connection:
        connection.executescript(
            f"BEGIN; DELETE FROM entries; DROP TABLE IF EXISTS notes; CREATE VIRTUAL TABLE notes USING {module}(text); COMMIT"
        )
    with connect() as connection:
        expected = run_payment(connection, sql, fault, replaces_trace)
    with connect() as connection:
        amounts = [amount for (amount,) in connection.execute("SELECT amount FROM entries")]
        (match_count,) = connection.execute("SELECT count(*) FROM notes WHERE text MATCH 'paid'").fetchone()
    return (amounts, match_count) == (expected, int(bool(expected)))


def main():
    faults = [0] if sqlite_support.IS_CONTROL else ["authorizer", "limit", *INSTRUCTION_INDEXES]
    with cluster.Cluster("--replicas", 0).create() as nodes:

        def connect():
            parameters = "node=primary&role=primary&timeout_ms=60000"
            return contextlib.closing(sqlite_support.connect_database(nodes.file, parameters, timeout=60))

        with connect() as connection:
            connection.executescript("CREATE TABLE entries (amount); CREATE TABLE codes (code UNIQUE)")
        cases = itertools.product(("fts4", "fts5"), STATEMENTS, faults, (False, True))
        wrong_cases = [case for case in cases if not is_case_correct(connect, *case)]
    print(f"wrong_count={len(wrong_cases)} {wrong_cases[:5]}")
    return int(bool(wrong_cases))


sqlite_support.run_main(main)
