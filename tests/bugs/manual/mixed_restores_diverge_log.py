"""A restore of log disks from two restores of one copy serves commits of both histories.

The backup has log-2's disk of the first restore. It depends on a race: both restores must elect their
first leader in the same term. With --control, all three disks are from the second restore.
"""

import sys

from cluster import Cluster, wait_until
from support import (
    call_with_retry,
    copy_directories,
    kill_nodes,
    mark_restored,
    read_number,
    start_nodes,
)


def restore_copy(nodes, source):
    copy_directories(nodes, nodes.logs + nodes.pages, source, ".")
    mark_restored(nodes)
    start_nodes(nodes, nodes.nodes)


def send_payment(nodes, commit_id, page):
    command = ("TXN.COMMIT", commit_id, "ADD", page, 0, 10)
    return call_with_retry(nodes, "primary", *command)


with Cluster("--replicas", 0, "--cache-size", "8MiB") as nodes:
    kill_nodes(nodes.create(), nodes.nodes)
    copy_directories(nodes, nodes.logs + nodes.pages, ".", "copy")
    terms = set()
    for page, target, commit_count in ((1, "old", 60), (2, "backup", 30)):
        restore_copy(nodes, "copy")
        assert nodes.wait_ready(60) is not None, nodes.list_unready()
        for index in range(commit_count):
            assert isinstance(send_payment(nodes, f"{target}-{index}", page), int)
        terms.add(nodes.get_metrics("log-2")["log_term"])
        kill_nodes(nodes, nodes.nodes)
        copy_directories(nodes, nodes.logs + nodes.pages, ".", target)
    assert len(terms) == 1, f"the restores have different {terms=}"
    if "--control" not in sys.argv:
        copy_directories(nodes, ["log-2"], "old", "backup")
    restore_copy(nodes, "backup")

    def is_refused():
        return nodes.search_logs("delete its directory")

    assert wait_until(lambda: is_refused() or nodes.get_admin("log-2", "/ready"), 60) is not None
    balances = [read_number(nodes, "primary", page) for page in (1, 2)]
    assert all(isinstance(balance, int) for balance in balances), balances
print(f"expected: balances=[0, 300]; actual: {balances=}")
sys.exit(balances != [0, 300])
