"""A replica's SQL writes resume only with TCP's backoff if the primary's heartbeats still arrive.

For 3.6 s, the primary drops the replica's packets of over 1,400 bytes. The control drops all of them.
"""

import os
import sqlite3
import subprocess
import tempfile
import threading
import time

import cluster
import sqlite_support


def main():
    options = ("--replicas", 1, "--shards", 1, "--cache-size", "64MiB", "--set", f"unix_socket_directory={tempfile.mkdtemp()}")
    with cluster.Cluster(*options, has_network=True).create() as nodes:
        commit_times, delays = [0], []

        def run_writer():
            connection = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
            while True:
                try:
                    connection.execute("UPDATE files SET content = ?", [os.urandom(3000)])
                    commit_times.append(time.monotonic())
                except sqlite3.Error:
                    pass
                time.sleep(0.01)

        def run_nft(ruleset):
            subprocess.run([*nodes.prefixes["primary"], "nft", "-f", "-"], input=ruleset, text=True, check=True)

        sqlite_support.connect_database(nodes.file, "node=primary&role=primary").execute("CREATE TABLE files AS SELECT 0 AS content")
        threading.Thread(target=run_writer, daemon=True).start()
        rule = f"ip saddr {nodes.endpoints['replica-0'].host} meta length > {0 if sqlite_support.IS_CONTROL else 1400} drop"
        for _ in range(4):
            time.sleep(2)
            run_nft(f"table ip fault {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
            time.sleep(3.6)
            run_nft("delete table ip fault")
            restored_at = time.monotonic()
            delays.append(round(cluster.wait_until(lambda: commit_times[-1] > restored_at, 40, 0.01) or 40, 1))
    print(f"expected: delays of at most 2 s; actual: {delays=}")
    return int(sorted(delays)[-2] > 2)


sqlite_support.run_main(main)
