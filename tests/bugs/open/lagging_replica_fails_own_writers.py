"""Three writers on a replica whose replay lags by 2.5 s fail each other's transactions. No other node writes.

`--control` lags by 1.5 s.
"""

# trigger: depends on timing
import collections
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

import cluster
import sqlite_support


def run_writer(cluster_file):
    connection = sqlite_support.connect_database(cluster_file, "node=replica-0&role=primary", timeout=12)
    deadline, results = time.monotonic() + 40, []
    while time.monotonic() < deadline:
        try:
            for statement in ("BEGIN IMMEDIATE", "UPDATE counter SET value = value + 1", "COMMIT"):
                connection.execute(statement)
            results.append("ok")
        except sqlite3.Error as error:
            connection.rollback()
            results.append(error.sqlite_errorname)
        time.sleep(0.3)
    return results


def main():
    delay = "1500ms" if sqlite_support.IS_CONTROL else "2500ms"
    with cluster.Cluster("--replicas", 1, "--shards", 1, "--log-stream-delay", delay).create() as nodes:
        observer = sqlite_support.connect_database(nodes.file, "node=primary&role=primary")
        observer.executescript("CREATE TABLE counter (value); INSERT INTO counter VALUES (0)")
        time.sleep(4)
        counts = collections.Counter(sum(ThreadPoolExecutor(3).map(run_writer, [nodes.file] * 3), []))
        assert observer.execute("SELECT value FROM counter").fetchone() == (counts["ok"],)
    print(f"expected: no error; actual: {dict(counts)}")
    return int(set(counts) != {"ok"})


sqlite_support.run_main(main)
