"""`CLUSTER.NODES` on a running compute must follow `add-replica` and `remove-replica`."""

import sys

from local_cluster import Cluster, Connection, get_binary

with Cluster(get_binary(), "--replicas", "1") as cluster:
    connection, counts = Connection(cluster.addresses["primary"]), []
    for command in (["add-replica"], ["remove-replica", "replica-0"]):
        cluster.run_command(*command)
        counts.append(len(connection.call("CLUSTER.NODES")))
print(f"expected [3, 2] computes; actual {counts}")
sys.exit(counts != [3, 2])
