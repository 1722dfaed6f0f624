"""A page or compute directory of a marked copy stops the running log of an original that was never restored.

The log took its LSN for lost commits. With --control, the directories are the original's own.
"""

import sys

from cluster import Cluster, wait_until
from copy_directory_support import OPTIONS, commit_deposit, create_marked_copy, list_runs
from support import call_with_retry, copy_directories, kill_nodes, read_number, start_nodes

SOURCE = "original" if "--control" in sys.argv else "copy"


def check_log_runs(nodes, step):
    is_failed = wait_until(lambda: nodes.search_logs("log node has failed"), 2) is not None
    assert not is_failed, f"expected: is_failed=False; actual: {is_failed=} after {step=}"


with Cluster(*OPTIONS).create() as nodes:
    create_marked_copy(nodes)
    start_nodes(nodes, nodes.nodes)
    commit_deposit(nodes, "original", 1)

    # The second start finds the original's position in `last-record`, beside the copy's runs.
    nodes.kill_node("page-0")
    copy_directories(nodes, ["page-0"], SOURCE, ".")
    runs = list_runs(nodes, "page-0")
    for start_count in (1, 2):
        nodes.kill_node("page-0")
        nodes.start_node("page-0")

        def is_settled(count=start_count):
            lines = nodes.search_logs("last followed incarnation=1-")
            return SOURCE == "original" or len(lines) >= count or nodes.search_logs("node has failed")

        assert wait_until(is_settled, 30) is not None
        check_log_runs(nodes, f"start {start_count} of page-0")
    assert SOURCE == "original" or runs and list_runs(nodes, "page-0") == runs

    nodes.kill_node("primary")
    copy_directories(nodes, ["primary"], SOURCE, ".")
    nodes.start_node("primary")
    lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", "second", "ADD", 1, 0, 10)
    check_log_runs(nodes, "start of the primary")
    assert isinstance(lsn, int), f"{lsn=}"

    kill_nodes(nodes, nodes.nodes)
    start_nodes(nodes, nodes.nodes)
    lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", "third", "ADD", 1, 0, 100)
    assert isinstance(lsn, int), f"{lsn=}"
    balance = read_number(nodes, "primary", 1)
print(f"expected: balance=111; actual: {balance=}")
sys.exit(balance != 111)
