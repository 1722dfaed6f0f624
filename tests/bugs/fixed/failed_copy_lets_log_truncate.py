"""After a restore, page copies that are `failed` for another history let the log truncate.

The log's backup has every record, and the page nodes' backup is older, as documented. The operator
follows the advice in the page nodes' error. With --control that happens before `log_retention` passes.
"""

import signal
import time

import cluster
import support
from pages_support import (
    IS_CONTROL,
    commit_operations,
    get_metric,
    get_state,
    read_uncached,
    report_result,
    require_setup,
    wait_until_durable,
    wait_until_truncated,
    write_pages,
)

LOG_RETENTION_SECONDS, BALANCE_PAGE, LATER_PAGE = 25, 100_000, 100_001


def stop_nodes(nodes, names):
    for name in list(names):
        nodes.kill_node(name, signal.SIGTERM)


def start_cluster(nodes, names):
    support.start_nodes(nodes, names)
    require_setup(nodes.wait_ready(60) is not None, f"unready={nodes.list_unready()}")


with cluster.Cluster("--replicas", 1, "--set", f"log_retention={LOG_RETENTION_SECONDS}s") as nodes:
    nodes.create()
    require_setup(
        wait_until_durable(
            nodes, nodes.pages, commit_operations(nodes, "ADD", BALANCE_PAGE, 0, 100)
        ),
        "no flush",
    )
    stop_nodes(nodes, nodes.pages)
    support.copy_directories(nodes, nodes.pages, ".", "backup")
    start_cluster(nodes, nodes.pages)
    write_pages(nodes, 0, 18_000, 1)
    time.sleep(2)
    require_setup(
        all(get_metric(nodes, name, "log_start_lsn") == 0 for name in nodes.logs),
        "the log was truncated before its backup",
    )
    stop_nodes(nodes, nodes.computes + nodes.pages + nodes.logs)
    support.copy_directories(nodes, nodes.logs, ".", "backup")
    start_cluster(nodes, nodes.nodes)
    require_setup(wait_until_durable(nodes, nodes.pages, write_pages(nodes, 0, 1, 2)), "no flush")
    stop_nodes(nodes, nodes.computes + nodes.pages + nodes.logs)

    support.copy_directories(nodes, nodes.logs, "backup", ".")
    support.mark_restored(nodes)
    support.start_nodes(nodes, nodes.nodes)

    def are_failed():
        return all(get_state(nodes, name) == "failed" for name in nodes.pages)

    require_setup(
        cluster.wait_until(are_failed, 30) is not None, "the newer page copies are not failed"
    )
    print(nodes.search_logs("restored on purpose")[-1])
    print(
        f"acknowledged after the restore: lsn={commit_operations(nodes, 'WRITE', LATER_PAGE, 0, (7).to_bytes(8, 'little'))}"
    )
    if not IS_CONTROL:
        wait_until_truncated(nodes, LOG_RETENTION_SECONDS + 15)
    print(
        f"log_start_lsn={[get_metric(nodes, name, 'log_start_lsn') for name in nodes.logs]} with every page copy failed"
    )

    stop_nodes(nodes, nodes.pages)
    support.copy_directories(nodes, nodes.pages, "backup", ".")
    support.start_nodes(nodes, nodes.pages)
    nodes.wait_ready(15)
    values = [read_uncached(nodes, "replica-0", page, 5) for page in (BALANCE_PAGE, 0, LATER_PAGE)]
    report_result(
        values == [100, 1, 7],
        "values=[100, 1, 7]",
        f"values={values} states={[get_state(nodes, name) for name in nodes.pages]}",
    )
