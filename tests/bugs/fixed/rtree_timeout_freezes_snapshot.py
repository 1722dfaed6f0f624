"""After a fetch times out once under an R-tree INSERT, the connection must still see later commits.

The page nodes pause for 1.5 times timeout_ms. With --control, nothing pauses.
"""

import contextlib
import signal
import sqlite3
import threading

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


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
        connection = connect_database(nodes.file, "role=primary&consistency=latest&timeout_ms=2000")
        # Caches the R-tree's root, and not the node that the statement needs next.
        connection.execute("INSERT INTO places VALUES (NULL, 1, 2)")
        connection.execute("SELECT * FROM accounts").fetchall()
        if not IS_CONTROL:
            for name in nodes.pages:
                nodes.signal_node(name, signal.SIGSTOP)
                threading.Timer(3, nodes.signal_node, [name, signal.SIGCONT]).start()
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute("INSERT INTO places VALUES (NULL, 9000, 9001)")
        assert not connection.in_transaction
        connect_database(nodes.file).execute("UPDATE accounts SET balance = 500")
        balances = connection.execute("SELECT balance FROM accounts").fetchall()
    print(f"expected: the acknowledged balances of 500; actual: {balances}")
    return int(balances != [(500,), (500,)])


run_main(main)
