"""While the write lock is held, the primary keeps commits that have timed out, outside every memory budget.

It frees only those at the front of its queue, so one waiting commit with a long TIMEOUT keeps up to 65,536 behind it, of up to 64 MiB
each. Here one connection resends one commit of 8 MiB, one attempt at a time. With --control, no commit has a long TIMEOUT.
"""

# trigger: depends on timing
import os
import sqlite3
import sys
import time

import cluster
import support

ATTEMPT_COUNT, MAX_GROWTH_MIB = 150, 400

support.load_extension()
with cluster.Cluster("--replicas", 0, "--shards", 1).create() as nodes:
    holder = sqlite3.connect(f"file:bank?vfs=porthold&cluster={nodes.file}&node=primary&role=primary", uri=True, isolation_level=None)
    holder.execute("CREATE TABLE accounts (balance)")
    holder.execute("BEGIN IMMEDIATE")
    waiting_connection, connection = nodes.connect("primary"), nodes.connect("primary")
    timeout_ms = 50 if "--control" in sys.argv else 60_000
    waiting_connection.send_commands([["TXN.COMMIT", support.create_uuid_v7(), "TIMEOUT", timeout_ms, "ADD", 9000, 0, 1]])
    time.sleep(0.2)
    operations = [field for page in range(10_000, 11_024) for field in ("WRITE", page, 0, os.urandom(cluster.PAGE_SIZE))]
    command = ["TXN.COMMIT", support.create_uuid_v7(), "TIMEOUT", 50, *operations]
    initial_mib = nodes.get_memory_mib("primary")["RssAnon"]
    kinds = [connection.call(*command).kind for _ in range(ATTEMPT_COUNT)]
    assert kinds.count("UNKNOWN") > ATTEMPT_COUNT / 2, f"{kinds=}"
    growth_mib = nodes.get_memory_mib("primary")["RssAnon"] - initial_mib
    support.exit_with_result(growth_mib < MAX_GROWTH_MIB, f"expected: growth_mib < {MAX_GROWTH_MIB}; actual: {growth_mib=}")
