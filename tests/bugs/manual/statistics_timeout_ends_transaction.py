"""A read error while SQLite loads the results of `ANALYZE` must not let half of a transaction commit.

With --control, the page nodes are not paused.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, pause_nodes, run_main, start_services


def main():
    with start_services() as nodes:
        with contextlib.closing(connect_database(nodes.file)) as connection:
            # The schema and the accounts share the first block, which every open reads.
            connection.executescript("""
                PRAGMA page_size=4096;
                CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER);
                INSERT INTO accounts VALUES (1, 100), (2, 100);
                CREATE TABLE filler AS SELECT zeroblob(1000000);
                ANALYZE""")
        # This one starts an empty cache, with the default timeout.
        reader = connect_database(nodes.file)
        connection = connect_database(nodes.file, "role=primary&timeout_ms=3000")
        errors = []
        connection.execute("BEGIN")
        with pause_nodes(nodes, [] if IS_CONTROL else nodes.pages):
            try:
                connection.execute("UPDATE accounts SET balance = balance - 30 WHERE id = 1")
            except sqlite3.Error as error:
                errors.append(error)
        connection.rollback()
        (total,) = reader.execute("SELECT sum(balance) FROM accounts").fetchone()
    print(f"expected: total=200 after the rollback; actual: {total=} {errors=}")
    return int(total != 200)


run_main(main)
