"""A transaction commits a row that its FTS4 index lacks, after an authorizer has denied an SQL function.

The table's own query for writing its pending terms calls max(). Its denial has the code SQLITE_ERROR, as do ordinary
errors, after which the transaction must commit. `--control` has an authorizer that denies nothing.
"""

import contextlib
import sqlite3

import cluster
import sqlite_support

MODULES = ["fts4", "fts5"]
FLUSHING_STATEMENTS = [
    "SAVEPOINT first",
    "INSERT INTO entries SELECT 1 UNION ALL SELECT 2",
    "INSERT INTO notes (rowid, text) VALUES (-5, 'earlier')",
]
ORDINARY_ERRORS = ["RELEASE unknown", "SELECT abs(-9223372036854775808)", """SELECT * FROM notes('"')"""]


def authorize_action(action, *_):
    is_denied = action == sqlite3.SQLITE_FUNCTION and not sqlite_support.IS_CONTROL
    return sqlite3.SQLITE_DENY if is_denied else sqlite3.SQLITE_OK


def run_case(connection, module, sql):
    """Returns the numbers of committed rows and of their matches."""
    connection.executescript(f"DROP TABLE IF EXISTS notes; CREATE VIRTUAL TABLE notes USING {module}(text)")
    connection.execute("BEGIN")
    connection.execute("INSERT INTO notes VALUES ('paid')")
    connection.set_authorizer(authorize_action)
    with contextlib.suppress(sqlite3.OperationalError):
        connection.execute(sql).fetchall()
    connection.set_authorizer(None)
    with contextlib.suppress(sqlite3.OperationalError):
        connection.execute("COMMIT")
    (row_count,) = connection.execute("SELECT count(*) FROM notes WHERE text = 'paid'").fetchone()
    (match_count,) = connection.execute("SELECT count(*) FROM notes WHERE text MATCH 'paid'").fetchone()
    print(f"{module=} {sql=} {row_count=} {match_count=}")
    return row_count, match_count


def main():
    with cluster.Cluster("--replicas", 0).create() as nodes:
        def connect():
            return sqlite_support.connect_database(nodes.file, "node=primary&role=primary")

        connect().execute("CREATE TABLE entries (amount NOT NULL)")
        results = [run_case(connect(), module, sql) for module in MODULES for sql in FLUSHING_STATEMENTS]
        ordinary_results = [run_case(connect(), module, sql) for module in MODULES for sql in ORDINARY_ERRORS]
    has_lost_terms = any(row_count != match_count for row_count, match_count in results)
    return int(has_lost_terms or set(ordinary_results) != {(1, 1)})


sqlite_support.run_main(main)
