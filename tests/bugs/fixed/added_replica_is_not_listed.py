"""`CLUSTER.NODES` on a running compute must follow `add-replica` and `remove-replica`."""

import sys

from cluster import Cluster

counts = []
with Cluster("--replicas", 1, is_supervised=True) as nodes:
    connection = nodes.connect("primary", 3)
    for command in (["add-replica"], ["remove-replica", "replica-0"]):
        nodes.check_command(*command)
        counts.append(len(connection.check_call("CLUSTER.NODES")))
print(f"expected [3, 2] computes; actual {counts}")
sys.exit(counts != [3, 2])
