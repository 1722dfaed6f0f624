"""Two EIOs in a row from the manifests of two starting log nodes stop the log, on intact disks.

A node that exits is started again, as by a supervisor. With --control, only one node gets the error.
"""

import sys

import cluster
from pages_support import IS_CONTROL, commit_operations
from support import kill_nodes, read_number, start_nodes


def restart_until_ready(nodes):
    start_nodes(nodes, [name for name in nodes.logs if nodes.processes[name].poll() is not None])
    return not nodes.list_unready()


with cluster.Cluster("--replicas", 0) as nodes:
    commit_operations(nodes.create(), "ADD", 7, 0, 100)
    names = nodes.logs[:2]
    kill_nodes(nodes, names)
    for name in names[:1] if IS_CONTROL else names:
        options = ["-D", "-f", "-qq", "-P", f"{nodes.directory}/{name}/data/manifest"]
        filters = ["-e", "trace=read", "-e", "inject=read:error=EIO:when=1..2"]
        nodes.prefixes[name] = ["strace", *options, *filters]
    start_nodes(nodes, names)
    error_count = len(nodes.prefixes)
    nodes.prefixes.clear()
    elapsed = cluster.wait_until(lambda: len(nodes.search_logs("INJECTED")) >= error_count, 60)
    assert elapsed is not None, "no error was injected"
    cluster.wait_until(lambda: restart_until_ready(nodes) or nodes.search_logs("failure budget"), 60)
    is_ready = cluster.wait_until(lambda: restart_until_ready(nodes), 15) is not None
    exceeds_budget = bool(nodes.search_logs("failure budget"))
    kill_nodes(nodes, names)
    start_nodes(nodes, names)
    assert read_number(nodes, "primary", 7) == 100, "the disks were not intact"
print(f"expected: is_ready=True; actual: {is_ready=} {exceeds_budget=}")
sys.exit(not is_ready)
