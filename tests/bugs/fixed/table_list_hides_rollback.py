"""A fetch that times out under PRAGMA table_list must not let half of a transaction commit.

The transaction debits, lists the tables and credits. The database has an FTS5 table that this
connection has not used. The page nodes pause for 1.5 times timeout_ms. With --control, nothing pauses.
"""

import signal
import sqlite3
import threading

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services
from support import execute_in_process, start_sqlite_process


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file)
        connection.executescript("""
            CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance);
            INSERT INTO accounts VALUES (1, 100), (2, 100);
            CREATE TABLE filler AS SELECT zeroblob(1000000);
            CREATE VIRTUAL TABLE notes USING fts5(body)""")
        connection.close()
        connection = connect_database(nodes.file, "role=primary&timeout_ms=2000")
        connection.execute("SELECT * FROM accounts").fetchall()
        if not IS_CONTROL:
            for name in nodes.pages:
                nodes.signal_node(name, signal.SIGSTOP)
                threading.Timer(3, nodes.signal_node, [name, signal.SIGCONT]).start()
        outcome = "committed"
        for statement in (
            "BEGIN IMMEDIATE",
            "UPDATE accounts SET balance = balance - 30 WHERE id = 1",
            "PRAGMA table_list",
            "UPDATE accounts SET balance = balance + 30 WHERE id = 2",
            "COMMIT",
        ):
            try:
                connection.execute(statement).fetchall()
            except sqlite3.Error as error:
                outcome = f"{statement.split()[0]} failed: {error}"
                connection.rollback()
                break
        with start_sqlite_process(f"file:bank?vfs=porthold&cluster={nodes.file}") as process:
            balances = execute_in_process(process, "SELECT balance FROM accounts")
    assert balances.startswith("["), balances
    print(f"expected: balances that sum to 200; actual: {balances}, {outcome}")
    return int(balances not in ("[(100,), (100,)]", "[(70,), (130,)]"))


run_main(main)
