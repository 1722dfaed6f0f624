"""`remove-replica` kills its node after 3 s, although an open SQL write transaction has 6.5 s to commit.

With --control, the transaction commits after 0.3 s.
"""

# cores: 2

import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

import cluster
import sqlite_support


def main():
    with cluster.Cluster("--replicas", 2, is_supervised=True) as nodes, ThreadPoolExecutor(1) as pool:
        connection = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
        connection.execute("CREATE TABLE accounts AS SELECT 100 balance")
        connection.execute("BEGIN IMMEDIATE")
        connection.execute("UPDATE accounts SET balance = 75")
        removal = pool.submit(nodes.check_command, "remove-replica", "replica-0")
        time.sleep(0.3 if sqlite_support.IS_CONTROL else 4)
        try:
            connection.execute("COMMIT")
            result = "committed"
        except sqlite3.Error as error:
            result = error.sqlite_errorname
        removal.result()
    print(f"expected: committed; actual: {result=}")
    return int(result != "committed")


sqlite_support.run_main(main)
