"""A transaction whose node stalls under the write lock lets other writers commit, and loses no update.

Its replica is cut off from the page nodes during a read. If another writer commits meanwhile, the
transaction must fail as a whole, also if that writer only sent appended pages and rolled back. If none
does, it must commit.
"""

import sqlite3
import tempfile
from concurrent.futures import ThreadPoolExecutor

import cluster
import sqlite_support

OTHER_WRITES = {
    "none": ("BEGIN IMMEDIATE; ROLLBACK", "committed"),
    "commit": ("UPDATE accounts SET balance = balance + 1", "failed"),
    "spill": ("BEGIN; INSERT INTO files VALUES (zeroblob(20000000)); ROLLBACK", "failed"),
}


def finish_transaction(connection, table):
    try:
        connection.execute(f"UPDATE {table} SET count = 1")
        connection.execute("COMMIT")
    except sqlite3.OperationalError as error:
        print(table, error.sqlite_errorname)
        return "failed"
    return "committed"


def main():
    options = ("--replicas", 1, "--shards", 1, "--set", "prewarm=false", "--set", "readahead=false")
    sockets = f"unix_socket_directory={tempfile.mkdtemp()}"
    with cluster.Cluster(*options, "--set", sockets, has_network=True).create() as nodes, ThreadPoolExecutor(1) as pool:
        other = sqlite_support.connect_database(nodes.file, "node=primary&role=primary", timeout=30)
        other.executescript("PRAGMA page_size = 8192; CREATE TABLE accounts AS SELECT 0 AS balance; CREATE TABLE files (content)")
        for name in OTHER_WRITES:
            other.executescript(f"CREATE TABLE padding_{name} AS SELECT zeroblob(1000000); CREATE TABLE cold_{name} AS SELECT 0 AS count")
        links = [("replica-0", name) for name in nodes.pages]
        expected_balance = 0
        for name, (script, expected) in OTHER_WRITES.items():
            nodes.kill_node("replica-0")
            nodes.start_node("replica-0", "--cold")
            assert nodes.wait_ready(60) is not None
            slow = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary&timeout_ms=60000")
            slow.execute("BEGIN IMMEDIATE")
            slow.execute("UPDATE accounts SET balance = balance + 100")
            slow.execute("INSERT INTO files VALUES (randomblob(20000000))")
            nodes.network.cut_links(links)
            result = pool.submit(finish_transaction, slow, f"cold_{name}")
            other.executescript(script)
            nodes.network.restore_links(links)
            actual = result.result()
            slow.close()
            expected_balance += 100 * (expected == "committed") + (name == "commit")
            balance, count = other.execute(f"SELECT balance, count FROM accounts, cold_{name}").fetchone()
            assert (actual, balance, count) == (expected, expected_balance, expected == "committed"), f"{name=} {actual=} {balance=} {count=}"
        assert other.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    return 0


sqlite_support.run_main(main)
