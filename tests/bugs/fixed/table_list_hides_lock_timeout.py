"""A lock timeout that `PRAGMA table_list` ignores must not let half of a transaction commit.

With --control, the log is not paused.
"""

import contextlib
import sqlite3
import time

from sqlite_support import IS_CONTROL, connect_database, pause_nodes, run_main, start_services


def main():
    with start_services() as nodes:
        reader = connect_database(nodes.file)
        reader.executescript("""
            CREATE TABLE accounts AS SELECT 100 AS balance;
            CREATE VIRTUAL TABLE notes USING fts5(text)""")
        connection = connect_database(nodes.file, "role=primary&timeout_ms=5000")
        connection.execute("SELECT balance FROM accounts").fetchall()
        errors = []
        connection.execute("BEGIN")
        with contextlib.ExitStack() as pause:
            pause.enter_context(pause_nodes(nodes, [] if IS_CONTROL else nodes.logs))
            # The primary's lease of 0.8 s expires.
            time.sleep(1)
            # The pragma connects the virtual table as it is compiled. The log resumes as it runs.
            connection.set_trace_callback(lambda sql: "table_list" in sql and pause.close())
            try:
                connection.execute("PRAGMA table_list").fetchall()
                connection.execute("UPDATE accounts SET balance = balance - 30")
            except sqlite3.Error as error:
                errors.append(error)
        connection.rollback()
        (balance,) = reader.execute("SELECT balance FROM accounts").fetchone()
    print(f"expected: balance=100 after the rollback; actual: {balance=} {errors=}")
    return int(balance != 100)


run_main(main)
