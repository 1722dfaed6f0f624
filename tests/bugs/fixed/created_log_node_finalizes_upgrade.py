"""In a rolling upgrade, one log node that rebuilds with `--create` finalizes the cluster by itself.

An empty log directory with `--create` counts as a lost disk if the log has a history. But the node
records the new release's protocol version before it knows that, and the other upgraded nodes copy
it. So without `porthold finalize`, the earlier release can no longer connect or roll back.

Nodes without the file `cluster-version` stand for upgraded ones: both have the earlier release's version.
`--control` rebuilds the node without `--create`.
"""

import json
import os
import shutil
import sys
import time

import cluster
import support


def list_statuses():
    return json.loads(nodes.run_binary(["status", "--json"], 60).stdout)["nodes"]


def list_versions():
    return {status.get("cluster_version") for status in list_statuses()}


with cluster.Cluster("--replicas", 0).create() as nodes:
    nodes.connect("primary").check_call("TXN.COMMIT", "first", "ADD", 7, 0, 25)
    protocol_versions = list_statuses()[0]["protocol_versions"]
    is_finalized = cluster.wait_until(lambda: list_versions() == {protocol_versions["max"]}, 30) is not None
    assert is_finalized, f"a new cluster has {list_versions()}"
    names = list(nodes.processes)
    support.kill_nodes(nodes, names)
    for name in names:
        os.unlink(f"{nodes.directory}/{name}/cluster-version")
    support.start_nodes(nodes, names)
    assert nodes.wait_ready(60) is not None
    nodes.kill_node("log-2")
    shutil.rmtree(f"{nodes.directory}/log-2")
    nodes.start_node("log-2", *([] if "--control" in sys.argv else ["--create"]))
    assert nodes.wait_ready(60) is not None
    time.sleep(6)
    versions = list_versions()
expected = {protocol_versions["min"]}
print(f"expected: versions={expected}; actual: {versions=}")
sys.exit(versions != expected)
