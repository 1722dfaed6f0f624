"""A log on a file system that reports no size counts as full, and refuses commits.

With --control, the log is on tmpfs instead of ramfs.
"""

import os
import subprocess
import sys

from cluster import Cluster
from pages_support import IS_CONTROL, enter_mount_namespace, get_directory
from support import call_with_retry

enter_mount_namespace()
with Cluster("--replicas", 0, "--shards", 1) as nodes:
    directories = [get_directory(nodes, name) for name in nodes.logs]
    for directory in directories:
        os.mkdir(directory)
        file_system = "tmpfs" if IS_CONTROL else "ramfs"
        subprocess.run(["mount", "-t", file_system, "none", directory], check=True)
    for name in nodes.nodes:
        nodes.start_node(name, "--create")
    reply = call_with_retry(nodes, "primary", "TXN.COMMIT", "payment", "ADD", 1, 0, 1, timeout=60)
    low_count = sum(nodes.get_metrics(name, 30)["log_is_disk_low"] for name in nodes.logs)
    subprocess.run(["umount", "--lazy", *directories], check=True)
print(f"expected: an LSN and low_count=0; actual: {reply=} {low_count=}")
sys.exit(not isinstance(reply, int) or low_count > 0)
