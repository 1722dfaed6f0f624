"""One UPDATE of 9 million rows through `node=` deposes a healthy primary, and each successor, so it never commits. No fault is injected.

The write lock's thread evaluates the whole commit under the sequencer's mutex. The driver blocks on that mutex, on the thread
that also sends the log writer's heartbeats, so the candidate takes over after 1 s. The file has 480 MB, half of the documented limit
of 960 MiB for overwrites. With --control, the same rows are updated in 30 transactions.
"""
# trigger: depends on timing
# cores: 4

import sqlite3
import sys
import time

import cluster
import support

ROW_COUNT, BATCH_ROW_COUNT, ATTEMPT_COUNT = 9_000_000, 300_000, 3
INSERT = """WITH RECURSIVE numbers (id) AS (SELECT ? UNION ALL SELECT id + 1 FROM numbers WHERE id + 1 < ?)
            INSERT INTO accounts SELECT id, 1000, zeroblob(40) FROM numbers"""

support.load_extension()
candidate_count = int("--no-candidate" not in sys.argv)
options = ["--replicas", 1, "--candidates", candidate_count, "--shards", 1, "--set", "cache_size=1GiB"]
with cluster.Cluster(*options, all_candidates=bool(candidate_count)).create() as nodes:
    uri = f"file:bank?vfs=porthold&cluster={nodes.file}&node=primary&role=primary"
    connection = sqlite3.connect(uri, uri=True, isolation_level=None)
    connection.execute("CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, name BLOB)")
    batches = [(first_id, first_id + BATCH_ROW_COUNT) for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT)]
    for batch in batches:
        connection.execute(INSERT, batch)
    initial_count = len(nodes.search_logs("became the primary"))
    assert initial_count == 1, f"a failover during the load: {initial_count=}"
    failure_count = 0
    for batch in batches if "--control" in sys.argv else [(0, ROW_COUNT)]:
        for _ in range(ATTEMPT_COUNT):
            try:
                connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id >= ? AND id < ?", batch)
                break
            except sqlite3.Error as error:
                failure_count += 1
                print(error.sqlite_errorname, *connection.execute("SELECT porthold_last_error()").fetchone())
                time.sleep(1)
    failover_count = len(nodes.search_logs("became the primary")) - initial_count
    message = f"expected: no failover and no failure; actual: {failover_count=} {failure_count=}"
    support.exit_with_result(failover_count == failure_count == 0, message)
