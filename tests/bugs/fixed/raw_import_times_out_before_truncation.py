"""A raw import that exceeds the free space of the log's disks must wait for truncation.

It has the default settings, so it takes over a minute. With --control, the disks have room for the pages.
"""

import contextlib
import sys
import tempfile
from pathlib import Path

from cluster import Cluster
from log_support import mount_small_disk
from support import read_number

IMPORT_MIB = 300
RESERVE_MIB = 1024
LOG_DISK_MIB = RESERVE_MIB + (1024 if "--control" in sys.argv else 256)

pages_path = Path(tempfile.mkdtemp(), "pages")
pages_path.write_bytes((100).to_bytes(8, "little").ljust(8192, b"\1") * 128 * IMPORT_MIB)

with Cluster("--replicas", 0, "--shards", 1) as nodes, contextlib.ExitStack() as disks:
    for name in nodes.logs:
        disks.enter_context(mount_small_disk(nodes, name, LOG_DISK_MIB))
    nodes.create()
    status, output = nodes.run_command("import", "--raw", pages_path, timeout=450)
    assert status == 0 or "no room for records" in output or "no commit succeeded" in output, output
    result = output if status else read_number(nodes, "primary", 1)
print(f"expected: 100; actual: {result}")
sys.exit(result != 100)
