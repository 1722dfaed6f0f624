"""A damaged disk of an abandoned restore fails the running log if 0.3.0 wrote it last (L2).

Its manifest names no restore. OLD_PORTHOLD_BIN must name a build of 0.3.0. With --control, the disk is intact.
"""

import os
import subprocess
import sys
from pathlib import Path

import cluster
from cluster import Cluster, wait_until
from log_support import write_log
from restore_support import OPTIONS, save_rebuilt_disk, send_payment, start_cluster, stop_nodes
from support import copy_directories, mark_restored

cluster.BINARY = os.environ["OLD_PORTHOLD_BIN"]
with Cluster(*OPTIONS).create() as nodes:
    write_log(nodes, 3)
    stop_nodes(nodes)
    copy_directories(nodes, nodes.nodes, ".", "copy")
    directories = [Path(nodes.directory, name) for name in nodes.logs]
    command = [cluster.BINARY, "mark-restored", "--above", str(1 << 46), *directories]
    subprocess.run(command, check=True)
    save_rebuilt_disk(nodes)

    cluster.BINARY = os.environ["PORTHOLD_BIN"]
    copy_directories(nodes, nodes.nodes, "copy", ".")
    for path in nodes.list_shared_files():
        os.unlink(path)
    mark_restored(nodes)
    start_cluster(nodes, nodes.nodes)
    nodes.kill_node("log-2")
    assert isinstance(send_payment(nodes, "first", 1), int)
    copy_directories(nodes, ["log-2"], "old", ".")
    if "--control" not in sys.argv:
        with min(Path(nodes.directory, "log-2").glob("data/*.segment")).open("r+b") as segment:
            segment.seek(1 << 20)
            segment.write(bytes(512))
    nodes.start_node("log-2")

    def has_failed():
        lines = nodes.search_logs("has lost committed records")
        return any(not line.startswith("log-2") for line in lines)

    wait_until(lambda: has_failed() or nodes.get_admin("log-2", "/ready"), 60)
    reply = send_payment(nodes, "second", 1, timeout=3)
    has_failed_node = has_failed()
    print(*nodes.search_logs("has lost committed records")[:4], sep="\n")
print(f"expected: has_failed_node=False; actual: {has_failed_node=} {reply=}")
sys.exit(has_failed_node)
