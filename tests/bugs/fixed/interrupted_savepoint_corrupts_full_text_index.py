"""After a cancelled SAVEPOINT, a transaction commits rows that its full-text index lacks. SQLite does so on a local file too.

A progress handler cancels each instruction in turn. `--control` has a handler that cancels nothing.
"""

import contextlib
import itertools
import sqlite3

import cluster
import sqlite_support


def count_unindexed_rows(connection, module):
    connection.execute(f"CREATE VIRTUAL TABLE {module}_notes USING {module}(text)")
    for index in range(1, 200):
        connection.execute("BEGIN")
        connection.execute(f"INSERT INTO {module}_notes VALUES ('paid')")
        counter = itertools.count(1)
        connection.set_progress_handler(lambda: next(counter) == index and not sqlite_support.IS_CONTROL, 1)
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute("SAVEPOINT first")
        connection.set_progress_handler(None, 1)
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute("COMMIT")
        (row_count,) = connection.execute(f"SELECT count(*) FROM {module}_notes").fetchone()
        (match_count,) = connection.execute(f"SELECT count(*) FROM {module}_notes WHERE text MATCH 'paid'").fetchone()
        if row_count != match_count:
            break
    assert row_count > 0
    return row_count - match_count


def main():
    with cluster.Cluster("--replicas", 0).create() as nodes:
        connection = sqlite_support.connect_database(nodes.file, "node=primary&role=primary")
        unindexed_counts = {module: count_unindexed_rows(connection, module) for module in ("fts4", "fts5")}
    print(f"{unindexed_counts=}")
    return int(any(unindexed_counts.values()))


sqlite_support.run_main(main)
