"""A cluster from `init --candidates 1` fails over only once, although the old primary is running again."""

import sys

import cluster

with cluster.Cluster(
    "--replicas", 2, "--candidates", 1, all_candidates="--control" in sys.argv
) as nodes:
    nodes.create()
    nodes.kill_node("primary")
    assert cluster.wait_until(lambda: nodes.find_primary() == "replica-0", 20) is not None
    nodes.start_node("primary")
    assert nodes.wait_ready(30) is not None
    nodes.kill_node(nodes.find_primary())
    elapsed = cluster.wait_until(nodes.find_primary, 20)
print(f"expected a new primary within 20 s; actual elapsed={elapsed}")
sys.exit(elapsed is None)
