"""A second restore that also rolls the cluster file back can continue below the first one's LSNs.

Both start from the same bytes, so there is no fix. A token of the lost history then times out instead of
getting `TOOOLD`. Each gap is random, so 14 restores all ascend with a probability of 1e-11. With
--control, the cluster file is kept.
"""

import os
import shutil
import sys

import cluster
import support

with cluster.Cluster("--replicas", 0) as nodes:
    nodes.create()
    support.kill_nodes(nodes, nodes.nodes)
    for name in nodes.nodes:
        shutil.copytree(f"{nodes.directory}/{name}", f"{nodes.directory}/copy/{name}")
    shutil.copy(nodes.file, f"{nodes.directory}/copy/cluster.toml")
    lost_lsn, reply = 0, "TOOOLD"
    for _ in range(14):
        for name in nodes.nodes:
            shutil.rmtree(f"{nodes.directory}/{name}")
            shutil.copytree(f"{nodes.directory}/copy/{name}", f"{nodes.directory}/{name}")
        if "--control" not in sys.argv:
            shutil.copy(f"{nodes.directory}/copy/cluster.toml", nodes.file)
        for path in nodes.list_shared_files():
            os.unlink(path)
        support.mark_restored(nodes)
        support.start_nodes(nodes, nodes.nodes)
        lsn = support.call_with_retry(nodes, "primary", "TXN.COMMIT", "first", "ADD", 1, 0, 1)
        assert isinstance(lsn, int), lsn
        if lost_lsn:
            reply = nodes.connect("primary").call("PAGE.READ", "MIN", lost_lsn, 1, 0, 8)
        if not str(reply).startswith("TOOOLD"):
            break
        lost_lsn = lsn
        support.kill_nodes(nodes, nodes.nodes)
print(f"expected TOOOLD for {lost_lsn=}; actual {lsn=} {reply=}")
sys.exit(not str(reply).startswith("TOOOLD"))
