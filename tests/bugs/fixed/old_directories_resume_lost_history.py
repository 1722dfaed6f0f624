"""Two log nodes resume the history from before a restore, although the third reports later commits.

The restore uses new paths and the same addresses. Then log-0, log-1, page-0 and the primary start on
their old paths, while page-1 is down. With --control, the old paths have no restart records.
"""

import shutil
import subprocess
import sys
from pathlib import Path

from cluster import BINARY, Cluster, wait_until
from restore_support import OPTIONS, send_payment, start_cluster
from support import copy_directories, kill_nodes, read_number, start_nodes

with Cluster(*OPTIONS).create() as nodes:
    assert isinstance(send_payment(nodes, "first", 100), int)
    elapsed = wait_until(lambda: list(Path(nodes.directory, "page-0").rglob("last-record")), 60)
    assert elapsed is not None, "page-0 has no saved position"
    kill_nodes(nodes, nodes.nodes)
    if "--control" in sys.argv:
        for path in nodes.list_shared_files():
            Path(path).unlink()
    copy_directories(nodes, nodes.nodes, ".", "restored")
    old_file, new_file = nodes.file, shutil.copy(nodes.file, f"{nodes.directory}/restored")
    directories = [Path(nodes.directory, "restored", name) for name in nodes.logs]
    subprocess.run([BINARY, "new-incarnation", directories[0]], check=True)
    subprocess.run([BINARY, "mark-restored", *directories], check=True)
    nodes.file = new_file
    start_cluster(nodes, nodes.nodes)
    # Without log-0, a commit needs the disk of log-2.
    nodes.kill_node("log-0")
    lsn = send_payment(nodes, "second", 10)
    assert isinstance(lsn, int) and lsn > 1 << 45, f"{lsn=}"
    kill_nodes(nodes, nodes.nodes)

    nodes.start_node("log-2")
    assert wait_until(lambda: nodes.search_logs("waiting for log-0"), 60) is not None, "no recovery"
    nodes.file = old_file
    start_nodes(nodes, ["page-0", "primary", "log-0", "log-1"])

    def is_refused():
        lines = nodes.search_logs("before the restore") + nodes.search_logs("has lost committed")
        return any(line.startswith(("log-0", "log-1")) for line in lines)

    elapsed = wait_until(lambda: is_refused() or nodes.find_primary(), 60)
    assert elapsed is not None, nodes.list_unready()
    balance = None if is_refused() else read_number(nodes, "primary", 1)
print(f"expected: a refusal or balance=110; actual: {balance=}")
sys.exit(balance not in (None, 110))
