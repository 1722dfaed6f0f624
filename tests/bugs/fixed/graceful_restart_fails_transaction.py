"""A graceful restart of a replica fails the SQL write transaction that is open through it.

A write transaction of 300 ms runs through a replica, which gets SIGTERM and starts again. The primary
keeps its role. The manual says that transactions outlast a restart of the node, so the COMMIT must
succeed. --control: another replica restarts.
"""

import signal
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

import cluster
import sqlite_support


def restart_node(nodes, name):
    """Returns the seconds from SIGTERM to the exit."""
    start_time = time.monotonic()
    assert nodes.kill_node(name, signal.SIGTERM) == 0
    exit_s = time.monotonic() - start_time
    nodes.start_node(name)
    return exit_s


def main():
    with cluster.Cluster("--replicas", 2) as nodes, ThreadPoolExecutor(1) as pool:
        nodes.create()
        connection = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
        connection.execute("CREATE TABLE accounts AS SELECT 100 balance")
        connection.execute("BEGIN IMMEDIATE")
        connection.execute("UPDATE accounts SET balance = 75")
        name = "replica-1" if sqlite_support.IS_CONTROL else "replica-0"
        restart = pool.submit(restart_node, nodes, name)
        time.sleep(0.3)
        try:
            connection.execute("COMMIT")
            result = "committed"
        except sqlite3.Error as error:
            reason = connection.execute("SELECT porthold_last_error()").fetchone()[0]
            result = f"{error.sqlite_errorname}: {reason}"
        exit_s = restart.result()
        (balance,) = connection.execute("SELECT balance FROM accounts").fetchone()
    print(f"expected: committed; actual: {result=} {balance=} {exit_s=:.2f}")
    return int(result != "committed")


sqlite_support.run_main(main)
