"""One damaged log disk of an abandoned restore keeps a restored cluster `loading` at a full start (L2).

The disk was rebuilt in that restore, whose LSNs are higher, and the damage hides its gap. A reboot
precedes the second restore and the last start. With --control, the disk is intact.
"""

import os
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from log_support import write_log
from restore_support import OPTIONS, save_rebuilt_disk, send_payment, start_cluster, stop_nodes
from support import copy_directories, forget_restore_lsns, mark_restored, start_nodes


def remove_restart_records(nodes):
    for path in nodes.list_shared_files():
        os.unlink(path)


with Cluster(*OPTIONS).create() as nodes:
    write_log(nodes, 3)
    stop_nodes(nodes)
    copy_directories(nodes, nodes.nodes, ".", "copy")
    mark_restored(nodes, 1 << 46)
    save_rebuilt_disk(nodes)

    copy_directories(nodes, nodes.nodes, "copy", ".")
    remove_restart_records(nodes)
    forget_restore_lsns(nodes)
    mark_restored(nodes)
    start_cluster(nodes, nodes.nodes)
    assert isinstance(send_payment(nodes, "first", 1), int)
    stop_nodes(nodes)
    remove_restart_records(nodes)
    copy_directories(nodes, ["log-2"], "old", ".")
    if "--control" not in sys.argv:
        with min(Path(nodes.directory, "log-2").glob("data/*.segment")).open("r+b") as segment:
            segment.seek(1 << 20)
            segment.write(bytes(512))
    start_nodes(nodes, nodes.nodes)

    def is_refused():
        lines = nodes.search_logs("has lost committed records")
        return any(line.startswith(("log-0", "log-1")) for line in lines)

    elapsed = wait_until(lambda: is_refused() or nodes.find_primary(), 60)
    assert elapsed is not None, nodes.list_unready()
    has_refused = is_refused()
    print(*nodes.search_logs("has lost committed records")[:3], sep="\n")
print(f"expected: is_refused=False; actual: is_refused={has_refused}")
sys.exit(has_refused)
