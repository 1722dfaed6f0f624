"""One replica that is cut off from the page nodes stops the SQL commits of every compute (A3, SQ8, OV11).

Its writers still get the cluster's write lock, and each keeps it for `timeout_ms` while it waits for a
page, even after the replica has reported itself isolated. The primary, the log and the page service are
healthy. `--control` leaves the partition out.
"""

# trigger: depends on timing
import contextlib
import sqlite3
import tempfile
import threading
import time

import cluster
import sqlite_support

DURATION_S = 20


def write_until(connection, end_time, commit_times):
    while time.monotonic() < end_time:
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute("UPDATE accounts SET balance = balance + 1")
            commit_times.append(time.monotonic())
        time.sleep(0.01)


def main():
    options = ("--replicas", 1, "--shards", 1, "--set", "prewarm=false", "--set", "readahead=false")
    sockets = f"unix_socket_directory={tempfile.mkdtemp()}"
    with cluster.Cluster(*options, "--set", sockets, has_network=True).create() as nodes:
        healthy = sqlite_support.connect_database(nodes.file, "node=primary&role=primary")
        healthy.executescript("PRAGMA page_size = 8192; CREATE TABLE accounts AS SELECT 0 AS balance")
        nodes.kill_node("replica-0")
        nodes.start_node("replica-0", "--cold")
        parameters = "node=replica-0&role=primary"
        isolated = [sqlite_support.connect_database(nodes.file, parameters, timeout=30) for _ in range(2)]
        if not sqlite_support.IS_CONTROL:
            nodes.network.cut_links([("replica-0", name) for name in nodes.pages])
        end_time = time.monotonic() + DURATION_S
        for connection in isolated:
            threading.Thread(target=write_until, args=(connection, end_time, [])).start()
        time.sleep(1)
        commit_times = []
        write_until(healthy, end_time, commit_times)
        print(f"commits on the primary's node in {DURATION_S} s: {len(commit_times)}; not ready: {nodes.list_unready()}")
        return int(len(commit_times) < DURATION_S)


sqlite_support.run_main(main)
