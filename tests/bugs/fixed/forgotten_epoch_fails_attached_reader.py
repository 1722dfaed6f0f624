"""An attached process gets `Diverged` on every call without any restore, once the log has forgotten its epoch.

Two SQLite connections read through `node=replica-0`. The node restarts at once, and one of them idles.
Then 1,100 short-lived SQLite writers each start an epoch, and the log is truncated.
With --control, there are only 10 writers. With IS_NODE_DOWN=1, the node stays down until the end instead.
"""

import os
import sqlite3
import sys
import time

import cluster
import sqlite_support
from sqlite_support import connect_database

EPOCH_COUNT = 10 if "--control" in sys.argv else 1100
IS_NODE_DOWN = bool(os.environ.get("IS_NODE_DOWN"))
ATTACHED = "node=replica-0&role=replica&timeout_ms=10000"


def connect_writer(nodes):
    return connect_database(nodes.file, "role=primary&takeover=1&timeout_ms=60000")


def read_value(connection):
    try:
        return connection.execute("SELECT value FROM setting").fetchall()
    except sqlite3.Error as error:
        return f"{error.sqlite_errorname}: {connection.execute('SELECT porthold_last_error()').fetchone()[0]}"


def get_log_start_lsn(nodes):
    return min(nodes.get_metrics(name)["log_start_lsn"] for name in nodes.logs)


def main():
    os.environ["STRESS_DIRECTORY"] = "/dev/shm"
    options = ("--replicas", 1, "--no-primary", "--shards", 1, "--cache-size", "16MiB", "--retention", "2s", "--set", "log_retention=2s")
    with cluster.Cluster(*options) as nodes:
        for name in nodes.nodes:
            nodes.start_node(name, "--create")
        assert nodes.wait_ready(60) is not None, nodes.list_unready()
        writer = connect_writer(nodes)
        writer.executescript("CREATE TABLE setting(value); INSERT INTO setting VALUES(1); CREATE TABLE filler(id INTEGER PRIMARY KEY, data)")
        writer.close()
        time.sleep(1)
        reader = connect_database(nodes.file, ATTACHED)
        assert read_value(reader) == [(1,)]
        active_reader = connect_database(nodes.file, ATTACHED)
        nodes.kill_node("replica-0")
        if not IS_NODE_DOWN:
            nodes.start_node("replica-0")
            assert read_value(active_reader) == [(1,)]
        for _ in range(EPOCH_COUNT):
            connect_writer(nodes).close()
        writer = connect_writer(nodes)
        # The horizon must pass the epochs within the first segment of 64 MiB.
        for _ in range(80):
            writer.execute("REPLACE INTO filler VALUES(1, randomblob(1000000))")
            time.sleep(0.12)
        assert cluster.wait_until(lambda: get_log_start_lsn(nodes) > 2**20, 120) is not None, "log_start_lsn did not advance"
        # The log drops unreadable epochs when it commits a new one.
        writer.close()
        connect_writer(nodes).close()
        if IS_NODE_DOWN:
            nodes.start_node("replica-0")
        assert nodes.wait_ready(60) is not None, nodes.list_unready()
        time.sleep(2)
        if not IS_NODE_DOWN:
            assert read_value(active_reader) == [(1,)]
        results = [read_value(reader), read_value(active_reader)]
        time.sleep(3)
        results += [read_value(reader), read_value(active_reader)]
        print(f"a new connection reads: {read_value(connect_database(nodes.file, ATTACHED))}")
        print(f"expected: [(1,)] twice from each connection, since no restore has happened; actual: {results}")
        return int(results != [[(1,)]] * 4)


sqlite_support.run_main(main)
