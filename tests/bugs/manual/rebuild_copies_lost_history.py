"""After a restore, an emptied page copy rebuilds from a `failed` copy of the lost history, although a good copy runs.

The shard has three copies. Two kept directories newer than the restored log, and the operator empties
one at a time. With --control the other failed copy is stopped during the rebuild.
"""

import shutil
import signal

import cluster
import support
from pages_support import (
    IS_CONTROL,
    get_directory,
    get_state,
    report_result,
    require_setup,
    wait_until_durable,
    wait_until_truncated,
    write_pages,
)


def stop_cluster(nodes):
    for name in nodes.computes + nodes.pages + nodes.logs:
        nodes.kill_node(name, signal.SIGTERM)


def wait_for_state(nodes, name, states):
    return cluster.wait_until(lambda: get_state(nodes, name) in states, 30, 0.2) is not None


with cluster.Cluster("--replicas", 0, "--copies", 3, "--set", "log_retention=1s") as nodes:
    nodes.create()
    require_setup(
        wait_until_durable(nodes, nodes.pages, write_pages(nodes, 0, 10_000, 1)), "no flush"
    )
    require_setup(wait_until_truncated(nodes), "the log was not truncated")
    stop_cluster(nodes)
    support.copy_directories(nodes, nodes.logs + ["page-2"], ".", "backup")
    support.start_nodes(nodes, nodes.nodes)
    require_setup(nodes.wait_ready(60) is not None, f"unready={nodes.list_unready()}")
    require_setup(wait_until_durable(nodes, nodes.pages, write_pages(nodes, 0, 1, 2)), "no flush")
    stop_cluster(nodes)
    newer_names = ["page-0", "page-1"]
    support.copy_directories(nodes, newer_names, ".", "newer")
    support.copy_directories(nodes, nodes.logs + ["page-2"], "backup", ".")
    support.mark_restored(nodes)
    support.start_nodes(nodes, nodes.nodes)
    require_setup(wait_for_state(nodes, "page-2", ["running"]), "page-2 is not running")
    states = {}
    for name, other_name in (newer_names, newer_names[::-1]):
        support.kill_nodes(nodes, newer_names)
        support.copy_directories(nodes, [other_name], "newer", ".")
        if not IS_CONTROL:
            nodes.start_node(other_name)
            require_setup(
                wait_for_state(nodes, other_name, ["failed"]), f"{other_name} is not failed"
            )
        for _ in range(3):
            nodes.kill_node(name)
            shutil.rmtree(get_directory(nodes, name))
            nodes.start_node(name)
            wait_for_state(nodes, name, ["running", "failed"])
            cluster.wait_until(lambda: get_state(nodes, name) == "running", 5, 0.2)
            states.setdefault(name, []).append(get_state(nodes, name))
    report_result(
        all(state == "running" for values in states.values() for state in values),
        "each emptied copy becomes running",
        f"states={states}",
    )
