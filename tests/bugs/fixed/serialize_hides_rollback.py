"""A failed `Connection.serialize()` does not let the second half of its transaction commit (SQ1, SQ17).

The transaction builds on a commit that a failover leaves open. Python calls `sqlite3_serialize` with
`SQLITE_SERIALIZE_NOCOPY`, ignores the failure of that call, and calls it again. `--control` does not
restart the primary.
"""

import contextlib
import sqlite3
import threading
import time

import cluster
import sqlite_support

PARAMETERS = "node=replica-0&role=primary&consistency=session"


def try_execute(connection, sql):
    with contextlib.suppress(sqlite3.OperationalError):
        connection.execute(sql)


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        other = sqlite_support.connect_database(nodes.file, PARAMETERS)
        other.executescript("""CREATE TABLE events (id); CREATE TABLE accounts (id, balance);
            INSERT INTO accounts VALUES (1, 100), (2, 100)""")
        connection = sqlite_support.connect_database(nodes.file, PARAMETERS)
        connection.execute("DELETE FROM events")
        with sqlite_support.pause_nodes(nodes, nodes.logs):
            threading.Thread(target=try_execute, args=(other, "INSERT INTO events VALUES (1)")).start()
            time.sleep(0.3)
            connection.execute("BEGIN IMMEDIATE")
            connection.execute("UPDATE accounts SET balance = balance - 25 WHERE id = 1")
            if not sqlite_support.IS_CONTROL:
                nodes.kill_node("primary")
                nodes.start_node("primary")
        with contextlib.suppress(sqlite3.OperationalError):
            connection.serialize()
        try_execute(connection, "UPDATE accounts SET balance = balance + 25 WHERE id = 2")
        with contextlib.suppress(sqlite3.OperationalError):
            connection.commit()
        reader = sqlite_support.connect_database(nodes.file, "node=primary")
        balances = [balance for (balance,) in reader.execute("SELECT balance FROM accounts")]
        print(f"expected: a sum of 200; actual: {balances=}")
        return int(sum(balances) != 200)


sqlite_support.run_main(main)
