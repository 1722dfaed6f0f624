"""Many writers on a replica that is cut off from the page nodes delay the other writers once, not once each.

The first holder gives the lock up after 2 s, and its replica refuses the others meanwhile. Every
acknowledged update must be counted, and no other.
"""

import contextlib
import itertools
import sqlite3
import tempfile
import threading
import time

import cluster
import sqlite_support

WRITER_COUNT, PARTITION_S, MAX_GAP_S = 16, 15, 6


def write_until(connection, stop, commit_times):
    while not stop.wait(0.005):
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute("UPDATE accounts SET balance = balance + 1")
            commit_times.append(time.monotonic())


def main():
    options = ("--replicas", 1, "--shards", 1, "--set", "prewarm=false", "--set", "readahead=false")
    sockets = f"unix_socket_directory={tempfile.mkdtemp()}"
    with cluster.Cluster(*options, "--set", sockets, has_network=True).create() as nodes:
        healthy = sqlite_support.connect_database(nodes.file, "node=primary&role=primary", timeout=30)
        healthy.executescript("PRAGMA page_size = 8192; CREATE TABLE accounts AS SELECT 0 AS balance")
        nodes.kill_node("replica-0")
        nodes.start_node("replica-0", "--cold")
        stop, healthy_times, isolated_times = threading.Event(), [], []
        writers = [(healthy, stop, healthy_times)]
        for _ in range(WRITER_COUNT):
            connection = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary", timeout=30)
            writers.append((connection, stop, isolated_times))
        links = [("replica-0", name) for name in nodes.pages]
        nodes.network.cut_links(links)
        threads = [threading.Thread(target=write_until, args=writer) for writer in writers]
        started_at = time.monotonic()
        for thread in threads:
            thread.start()
        time.sleep(PARTITION_S)
        times = [started_at, *healthy_times, time.monotonic()]
        nodes.network.restore_links(links)
        has_resumed = cluster.wait_until(lambda: isolated_times, 30) is not None
        stop.set()
        for thread in threads:
            thread.join()
        (balance,) = healthy.execute("SELECT balance FROM accounts").fetchone()
    gap_s = max(later - earlier for earlier, later in itertools.pairwise(times))
    commit_count = len(healthy_times) + len(isolated_times)
    print(f"expected: gap_s < {MAX_GAP_S}; actual: {gap_s=:.1f} {has_resumed=} {balance=} {commit_count=}")
    return int(gap_s >= MAX_GAP_S or not has_resumed or balance != commit_count)


sqlite_support.run_main(main)
