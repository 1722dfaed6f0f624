"""A first attempt with a current SINCE gets EXPIRED if its id is a UUIDv7 of the same second as a forgotten one.

With --control, the id is a UUIDv4.
"""

import sys
import uuid

import cluster
import support

with cluster.Cluster("--replicas", 0, "--shards", 1, "--set", "log_retention=5s") as nodes:
    nodes.create()
    forgotten_id = support.create_uuid_v7()
    support.call_with_retry(nodes, "primary", "TXN.COMMIT", forgotten_id, "ADD", 3, 0, 1)
    support.commit_filler(nodes, "primary", support.REMEMBERED_ID_COUNT + 10_000)
    since = support.call_with_retry(nodes, "primary", "PAGE.READ", 0, 0, 0)[0]
    commit_id = str(uuid.uuid4())
    if "--control" not in sys.argv:
        commit_id = forgotten_id[:15] + commit_id[15:]
    reply = support.call_with_retry(
        nodes, "primary", "TXN.COMMIT", commit_id, "SINCE", since, "ADD", 4, 0, 100
    )
print(f"expected: an LSN for a first attempt with since={since}, the log's end; actual: {reply!r}")
sys.exit(not isinstance(reply, int))
