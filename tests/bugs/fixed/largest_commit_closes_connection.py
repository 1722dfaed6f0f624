"""A commit of 65,536 operations with the options of the Rust client is a protocol error.

With --control, it has one operation fewer.
"""

import sys

import cluster
import support

operation_count = 65_535 if "--control" in sys.argv else 65_536
with cluster.Cluster("--replicas", 0) as nodes:
    nodes.create()
    token = support.call_with_retry(nodes, "primary", "TXN.COMMIT", "first", "ADD", 1, 0, 1)
    assert isinstance(token, int), f"{token=}"
    options = ["SINCE", token, "SESSION", token, "TIMEOUT", 10_000]
    operations = ["ADD", 1, 0, 1] * operation_count
    reply = nodes.connect("primary").call("TAG", 1, "TXN.COMMIT", "large", *options, *operations)
print(f"expected: the tag and an LSN; actual: {reply}")
sys.exit(not (isinstance(reply, list) and isinstance(reply[1], int)))
