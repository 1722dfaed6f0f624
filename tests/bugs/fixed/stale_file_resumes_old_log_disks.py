"""Log disks and a cluster file from before a restore must not serve beside the restore's page directories.

Those directories are no evidence of lost records, so they must not count as witnesses either.
With --control, the page directories are from before the restore too.
"""

import sys

from cluster import Cluster, wait_until
from copy_directory_support import OPTIONS, create_marked_copy, list_runs
from support import call_with_retry, copy_directories, start_nodes

IS_CONTROL = "--control" in sys.argv

with Cluster(*OPTIONS).create() as nodes:
    create_marked_copy(nodes)
    copy_directories(nodes, nodes.pages, "original" if IS_CONTROL else "copy", ".")
    runs = [list_runs(nodes, name) for name in nodes.pages]
    start_nodes(nodes, nodes.nodes)
    assert wait_until(lambda: all(map(nodes.get_metrics, nodes.nodes)), 30) is not None
    # The wait for observers other than page nodes ends after 3 s.
    commit = ("TXN.COMMIT", "next", "ADD", 1, 0, 1)
    reply = call_with_retry(nodes, "primary", *commit, timeout=30 if IS_CONTROL else 6)
    assert IS_CONTROL or all(runs) and runs == [list_runs(nodes, name) for name in nodes.pages]
is_committed = isinstance(reply, int)
print(f"expected: is_committed={IS_CONTROL}; actual: {reply=}")
sys.exit(is_committed != IS_CONTROL)
