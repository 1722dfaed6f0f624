"""An inner RELEASE that fails with SQLITE_IOERR_WRITE, with no rollback by SQLite, must leave its transaction failed.

In a failed transaction, the library checks a statement by compiling its
EXPLAIN, and refuses the statement if that fails. SQLITE_LIMIT_SQL_LENGTH makes it fail here.
`--control` sets no limit. The second run sets a trace callback right after the open, which hides the BEGIN and the
SAVEPOINT from the library.
"""

import contextlib
import sqlite3

import cluster
import sqlite_support

RELEASE_SQL = "RELEASE inner_savepoint"


def has_split_transaction(is_traced):
    with cluster.Cluster("--replicas", 0).create() as nodes:
        observer = sqlite_support.connect_database(nodes.file, "node=primary&role=primary")
        observer.execute("CREATE TABLE entries (amount)")
        observer.execute("CREATE VIRTUAL TABLE notes USING fts4(text)")
        connection = sqlite_support.connect_database(nodes.file, "node=primary&role=primary")
        if is_traced:
            connection.set_trace_callback(lambda sql: None)
        connection.execute("BEGIN")
        connection.execute("SAVEPOINT inner_savepoint")
        connection.execute("INSERT INTO entries VALUES (-25)")
        connection.execute("INSERT INTO notes VALUES ('paid')")
        # After a write to a virtual table, an interrupted query fails the transaction.
        connection.set_progress_handler(lambda: True, 1)
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute("SELECT count(*) FROM entries")
        connection.set_progress_handler(None, 1)
        old_limit = connection.getlimit(sqlite3.SQLITE_LIMIT_SQL_LENGTH)
        if not sqlite_support.IS_CONTROL:
            connection.setlimit(sqlite3.SQLITE_LIMIT_SQL_LENGTH, len(RELEASE_SQL))
        release_error = None
        try:
            connection.execute(RELEASE_SQL)
        except sqlite3.OperationalError as error:
            release_error = error.sqlite_errorname
        connection.setlimit(sqlite3.SQLITE_LIMIT_SQL_LENGTH, old_limit)
        assert sqlite_support.IS_CONTROL or release_error == "SQLITE_IOERR_WRITE", f"{release_error=}"
        is_in_transaction = connection.in_transaction
        for sql in ("INSERT INTO entries VALUES (25)", "COMMIT"):
            with contextlib.suppress(sqlite3.OperationalError):
                connection.execute(sql)
        rows = observer.execute("SELECT amount FROM entries").fetchall()
    print(f"{release_error=} {is_in_transaction=} {rows=}")
    return bool(rows) or not is_in_transaction


def main():
    return int(any(map(has_split_transaction, [False, True])))


sqlite_support.run_main(main)
