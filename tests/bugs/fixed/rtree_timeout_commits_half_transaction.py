"""A fetch that times out once under an R-tree statement must not let half of a transaction commit.

The transaction debits, inserts into an R-tree and credits. The page nodes pause for 1.5 times
timeout_ms. With --control, nothing pauses.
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
            CREATE VIRTUAL TABLE places USING rtree(id, low, high);
            WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 20000)
            INSERT INTO places SELECT id, id, id + 1 FROM ids""")
        connection.close()
        connection = connect_database(nodes.file, "role=primary&timeout_ms=2000")
        # Caches the R-tree's root, and not the node that the statement needs next.
        connection.execute("INSERT INTO places VALUES (NULL, 1, 2)")
        connection.execute("SELECT * FROM accounts").fetchall()
        if not IS_CONTROL:
            for name in nodes.pages:
                nodes.signal_node(name, signal.SIGSTOP)
                threading.Timer(3, nodes.signal_node, [name, signal.SIGCONT]).start()
        outcome = "committed"
        for statement in (
            "BEGIN IMMEDIATE",
            "UPDATE accounts SET balance = balance - 30 WHERE id = 1",
            "INSERT INTO places VALUES (NULL, 9000, 9001)",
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
