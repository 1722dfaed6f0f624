"""After an interrupted outermost RELEASE, a second RELEASE succeeds although SQLite has rolled the transaction back.

The transaction has written a full-text table. `--control` has a progress handler that cancels nothing.
"""

import itertools
import sqlite3

import cluster
import sqlite_support


def list_wrong_results(connection, module):
    """Returns the instruction index and rows of each acknowledged transaction that lacks a row."""
    connection.execute(f"CREATE VIRTUAL TABLE {module}_notes USING {module}(text)")
    connection.execute("CREATE TABLE IF NOT EXISTS entries (amount)")
    results = []
    for index in range(1, 12):
        connection.execute("DELETE FROM entries")
        connection.execute("SAVEPOINT payment")
        connection.execute("INSERT INTO entries VALUES (-25)")
        connection.execute(f"INSERT INTO {module}_notes VALUES ('paid')")
        counter = itertools.count(1)
        connection.set_progress_handler(lambda: next(counter) == index and not sqlite_support.IS_CONTROL, 1)
        try:
            connection.execute("RELEASE payment")
            continue
        except sqlite3.OperationalError as error:
            assert error.sqlite_errorname == "SQLITE_INTERRUPT", error
        finally:
            connection.set_progress_handler(None, 1)
        try:
            connection.execute("INSERT INTO entries VALUES (25)")
            connection.execute("RELEASE payment")
        except sqlite3.OperationalError:
            connection.rollback()
            continue
        amounts = [amount for (amount,) in connection.execute("SELECT amount FROM entries")]
        if amounts != [-25, 25]:
            results.append((index, amounts))
    return results


def main():
    modules = ("fts4", "fts5")
    with cluster.Cluster("--replicas", 0).create() as nodes:
        connection = sqlite_support.connect_database(nodes.file, "node=primary&role=primary")
        wrong_results = {module: list_wrong_results(connection, module) for module in modules}
    print(f"expected: none; actual: {wrong_results=}")
    return int(any(wrong_results.values()))


sqlite_support.run_main(main)
