"""An interrupted rebuild deletes a run that it has copied, if the node's own first run ends later.

page-0 restarts on an old disk, and its source is killed once the first run is copied.
With --control page-0 restarts on an empty disk, and keeps that run.
"""

import os
import shutil

import cluster
from pages_support import (
    IS_CONTROL,
    get_directory,
    get_metric,
    list_runs,
    report_result,
    require_setup,
    wait_until_durable,
    write_pages,
)


def list_run_names(nodes, name):
    return [os.path.basename(path) for path in list_runs(nodes, name)]


def parse_end_lsn(run_name):
    return int(run_name[17:33], 16)


def create_first_run(nodes, name, end_lsn):
    """Lets node `name` read the log again, until its first run reaches `end_lsn`."""
    for _ in range(10):
        nodes.kill_node(name)
        shutil.rmtree(get_directory(nodes, name))
        nodes.start_node(name)
        require_setup(wait_until_durable(nodes, [name], end_lsn), "no flush")
        if parse_end_lsn(list_run_names(nodes, name)[0]) >= end_lsn:
            return
    require_setup(False, f"runs={list_run_names(nodes, name)}")


with cluster.Cluster(
    "--replicas", 0, "--shards", 1, "--set", "log_retention=1s", has_network=True
) as nodes:
    nodes.create()
    directory = get_directory(nodes, "page-0")
    create_first_run(nodes, "page-1", write_pages(nodes, 0, 3584, 1))
    create_first_run(nodes, "page-0", write_pages(nodes, 3584, 1024, 1))
    nodes.kill_node("page-0")
    shutil.copytree(directory, f"{directory}.old")
    old_names = list_run_names(nodes, "page-0")
    nodes.start_node("page-0")
    end_lsn = write_pages(nodes, 6000, 8192, 1)
    require_setup(wait_until_durable(nodes, nodes.pages, end_lsn), "no flush")

    def is_truncated():
        lsns = [get_metric(nodes, name, "log_start_lsn") for name in nodes.logs]
        return min(lsns) > parse_end_lsn(old_names[-1])

    require_setup(cluster.wait_until(is_truncated, 30, 0.2) is not None, "no truncation")
    first_name = list_run_names(nodes, "page-1")[0]
    require_setup(
        parse_end_lsn(first_name) < parse_end_lsn(old_names[0]), f"{first_name=} {old_names=}"
    )
    nodes.kill_node("page-0")
    shutil.rmtree(directory)
    if not IS_CONTROL:
        os.rename(f"{directory}.old", directory)
    nodes.network.set_egress_rate("page-1", 50_000)
    nodes.start_node("page-0")
    seconds = cluster.wait_until(lambda: first_name in list_run_names(nodes, "page-0"), 60, 0.01)
    require_setup(seconds is not None, f"{first_name=} was not copied")
    nodes.kill_node("page-1")
    require_setup(
        cluster.wait_until(lambda: nodes.search_logs("no other copy can supply"), 20) is not None,
        "the copy was not interrupted",
    )
    durable_lsn = get_metric(nodes, "page-0", "durable_lsn")
    require_setup(durable_lsn <= parse_end_lsn(old_names[-1]), f"{durable_lsn=}")
    names = list_run_names(nodes, "page-0")
    report_result(first_name in names, "is_kept=True", f"is_kept={first_name in names} {names=}")
