"""A cancelled blob open, or SQL function that writes, ends the transaction, and its rest commits alone (SQ1).

A progress handler cancels each instruction in turn. `--control` has a handler that cancels nothing.
"""

import contextlib
import itertools
import sqlite3

import cluster
import sqlite_support

SCHEMA = """CREATE TABLE accounts (id, balance); INSERT INTO accounts VALUES (1, 100), (2, 100);
CREATE TABLE notes (text); INSERT INTO notes VALUES (zeroblob(100))"""


def open_blob(connection):
    connection.blobopen("notes", "text", 1).close()


def call_function(connection):
    connection.execute("SELECT add_note()").fetchall()


def count_split_transactions(connection, run_step):
    split_count = 0
    for index in range(1, 40):
        connection.execute("UPDATE accounts SET balance = 100")
        connection.commit()
        connection.execute("UPDATE accounts SET balance = balance - 25 WHERE id = 1")
        counter = itertools.count(1)
        connection.set_progress_handler(lambda: next(counter) == index and not sqlite_support.IS_CONTROL, 1)
        with contextlib.suppress(sqlite3.OperationalError):
            run_step(connection)
        connection.set_progress_handler(None, 1)
        with contextlib.suppress(sqlite3.OperationalError), connection:
            connection.execute("UPDATE accounts SET balance = balance + 25 WHERE id = 2")
        split_count += connection.execute("SELECT sum(balance) FROM accounts").fetchall() != [(200,)]
    return split_count


def main():
    with cluster.Cluster("--replicas", 0).create() as nodes:
        connection = sqlite_support.connect_database(nodes.file, "node=primary&role=primary", isolation_level="")
        connection.executescript(SCHEMA)
        connection.create_function("add_note", 0, lambda: connection.execute("INSERT INTO notes VALUES (1)").rowcount)
        split_counts = {step.__name__: count_split_transactions(connection, step) for step in (open_blob, call_function)}
    print(f"{split_counts=}")
    return int(any(split_counts.values()))


sqlite_support.run_main(main)
