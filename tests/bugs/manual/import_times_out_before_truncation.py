"""The import of a backup that exceeds the free space of the log's disks must wait for truncation.

It has the default settings, so it takes over a minute. With --control, the disks have room for the backup.
With RAW=1, it imports raw pages instead.
"""

import contextlib
import os
import sys
import tempfile
from pathlib import Path

from cluster import Cluster
from log_support import mount_small_disk, write_log
from support import call_with_retry, read_number

BACKUP_MIB = 300
RESERVE_MIB = 1024
LOG_DISK_MIB = RESERVE_MIB + (1024 if "--control" in sys.argv else 256)

backup = f"{tempfile.mkdtemp()}/backup"
with Cluster("--replicas", 0, "--shards", 1) as nodes:
    nodes.create()
    assert isinstance(call_with_retry(nodes, "primary", "TXN.COMMIT", "a", "ADD", 1, 0, 100), int)
    write_log(nodes, BACKUP_MIB, page_count=128 * BACKUP_MIB)
    status, output = nodes.run_command("export", backup, timeout=120)
    assert status == 0, output
options = ["--raw"] if os.environ.get("RAW") else []
if options:
    Path(backup).write_bytes((100).to_bytes(8, "little").ljust(8192, b"\1") * 128 * BACKUP_MIB)

with Cluster("--replicas", 0, "--shards", 1) as nodes, contextlib.ExitStack() as disks:
    for name in nodes.logs:
        disks.enter_context(mount_small_disk(nodes, name, LOG_DISK_MIB))
    nodes.create()
    status, output = nodes.run_command("import", *options, backup, timeout=450)
    assert status == 0 or "no room for records" in output or "no commit succeeded" in output, output
    result = output if status else read_number(nodes, "primary", 1)
print(f"expected: 100; actual: {result}")
sys.exit(result != 100)
