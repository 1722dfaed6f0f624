"""One log machine that once ran a restored copy keeps its unrestored original from starting.

The copy was a drill on other machines, with the same directory path. The original later loses the
machine of log-2 while it is stopped, and gets the drill's machine, with an empty directory. Its restart record
names the drill's incarnation, so all three nodes wait, and advise a restore.

--control: that machine has rebooted, so it has no restart record.
"""

import os
import shutil
import sys
from pathlib import Path

from cluster import Cluster
from restore_support import OPTIONS, send_payment, start_cluster, stop_nodes
from support import copy_directories, exit_with_result, mark_restored, read_number, start_nodes


def move_records(nodes, names, directory):
    os.makedirs(directory, exist_ok=True)
    for name in names:
        for path in nodes.list_shared_files(name):
            shutil.move(path, directory)


os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with Cluster(*OPTIONS).create() as nodes:
    assert isinstance(send_payment(nodes, "first", 100), int)
    stop_nodes(nodes)
    # The original's machines keep their directories, cluster file and /dev/shm.
    copy_directories(nodes, nodes.nodes, ".", "original")
    original_text = Path(nodes.file).read_text()
    move_records(nodes, nodes.logs, f"{nodes.directory}/original-shm")
    mark_restored(nodes)
    start_cluster(nodes, nodes.nodes)
    stop_nodes(nodes)
    kept_names = [] if "--control" in sys.argv else ["log-2"]
    move_records(nodes, set(nodes.logs) - set(kept_names), f"{nodes.directory}/drill-shm")

    for path in nodes.list_shared_files("primary"):
        os.unlink(path)
    copy_directories(nodes, nodes.nodes, "original", ".")
    Path(nodes.file).write_text(original_text)
    for path in Path(nodes.directory, "original-shm").iterdir():
        if not path.name.endswith("log-2"):
            shutil.move(path, "/dev/shm")
    shutil.rmtree(f"{nodes.directory}/log-2")
    start_nodes(nodes, ["log-2"])
    start_nodes(nodes, [name for name in nodes.nodes if name != "log-2"])
    is_ready = nodes.wait_ready(25) is not None
    print(*nodes.search_logs("has served the restore")[:1], nodes.list_unready())
    balance = is_ready and read_number(nodes, "primary", 1)
exit_with_result(balance == 100, f"expected: balance=100; actual: {is_ready=} {balance=}")
