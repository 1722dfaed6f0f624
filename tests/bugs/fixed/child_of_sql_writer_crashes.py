"""A child that is forked while its parent's heartbeat threads are waiting must be able to write.

--control: the parent has not written.
"""

import os
import signal
import time

import cluster
import sqlite_support

CHILD_COUNT = 3
CONNECTION_COUNT = 16
TIMEOUT_S = 60


def write_on_new_connections(nodes):
    """Returns the connections, each of which has a heartbeat thread for 2 s."""
    parameters = f"node=primary&role=primary&timeout_ms={1000 * TIMEOUT_S}"
    connections = []
    for _ in range(CONNECTION_COUNT):
        connections.append(sqlite_support.connect_database(nodes.file, parameters))
        connections[-1].executescript("CREATE TABLE IF NOT EXISTS t (x); INSERT INTO t VALUES (1)")
    return connections


def run_child(nodes):
    connections = [] if sqlite_support.IS_CONTROL else write_on_new_connections(nodes)
    pid = os.fork()
    if pid == 0:
        status = 1
        try:
            signal.alarm(TIMEOUT_S)
            connections += write_on_new_connections(nodes)
            time.sleep(0.2)
            status = 0
        finally:
            os._exit(status)
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


def main():
    with cluster.Cluster("--replicas", 0) as nodes:
        nodes.create()
        exit_codes = [run_child(nodes) for _ in range(CHILD_COUNT)]
    print(f"expected: every child exits with 0; actual: {exit_codes=}")
    return int(any(exit_codes))


sqlite_support.run_main(main)
