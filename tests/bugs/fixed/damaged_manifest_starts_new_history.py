"""Two log disks that start with --create, beside one with a damaged manifest, begin a new history (L3).

With --control the manifest is intact.
"""

import shutil
import sys
from pathlib import Path

import cluster
import support

with cluster.Cluster("--replicas", 0, "--set", "warm_restart=false") as nodes:
    nodes.create()
    lsn = support.call_with_retry(nodes, "primary", "TXN.COMMIT", "first", "ADD", 1, 0, 100)
    assert isinstance(lsn, int)
    support.kill_nodes(nodes, nodes.nodes)
    if "--control" not in sys.argv:
        path = Path(nodes.directory, "log-2/data/manifest")
        data = bytearray(path.read_bytes())
        data[-3] ^= 1
        path.write_bytes(data)
    for name in ("log-0", "log-1"):
        shutil.rmtree(f"{nodes.directory}/{name}")
        nodes.start_node(name, "--create")
    nodes.start_node("log-2")
    nodes.start_node("primary", "--cold")
    commit = ("TXN.COMMIT", "second", "WRITE", 2, 0, "x" * cluster.PAGE_SIZE)
    reply = support.call_with_retry(nodes, "primary", *commit, timeout=8)
    read = support.call_with_retry(nodes, "primary", "PAGE.READ", 1, 0, 8, timeout=2)
print(f"expected errors; actual commit={str(reply)[:60]} read={str(read)[:60]}")
sys.exit(isinstance(reply, int) or isinstance(read, list))
