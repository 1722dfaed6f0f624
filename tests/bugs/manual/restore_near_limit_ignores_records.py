"""A token of a lost history must get `TOOOLD` after a restore, if the restart records and the primary saw it.

`--above` stands for about 170 restores, and leaves 2^44 LSNs. With --control, it leaves 2^50.
"""

import sys

import cluster
import support

with cluster.Cluster("--replicas", 0) as nodes:
    support.kill_nodes(nodes.create(), nodes.nodes)
    support.copy_directories(nodes, nodes.logs + nodes.pages, ".", "copy")
    above_lsn = 2**53 - 2 ** (50 if "--control" in sys.argv else 44)
    support.mark_restored(nodes, above_lsn)
    support.start_nodes(nodes, nodes.nodes)
    lost_lsn = support.call_with_retry(nodes, "primary", "TXN.COMMIT", "lost", "ADD", 1, 0, 1)
    assert isinstance(lost_lsn, int), lost_lsn

    support.kill_nodes(nodes, nodes.nodes)
    support.copy_directories(nodes, nodes.logs + nodes.pages, "copy", ".")
    support.forget_restore_lsns(nodes)
    support.mark_restored(nodes)
    support.start_nodes(nodes, nodes.nodes)
    lsn = support.call_with_retry(nodes, "primary", "TXN.COMMIT", "new", "ADD", 2, 0, 1)
    assert isinstance(lsn, int), lsn
    reply = nodes.connect("primary").call("PAGE.READ", "MIN", lost_lsn, 1, 0, 8)
print(f"expected TOOOLD for {lost_lsn=}; actual {lsn=} {reply=}")
sys.exit(not str(reply).startswith("TOOOLD"))
