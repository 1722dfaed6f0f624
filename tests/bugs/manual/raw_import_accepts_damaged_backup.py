"""`import --raw` overwrites pages with a backup whose header is damaged, if its size is whole pages.

With --control, the header is intact.
"""

import os
import sys

import cluster
import support
from pages_support import IS_CONTROL, flip_bit, write_pages

with cluster.Cluster("--replicas", 0) as nodes:
    write_pages(nodes.create(), 0, 4, 100)
    backup = f"{nodes.directory}/backup"
    assert nodes.run_command("export", backup)[0] == 0
    os.truncate(backup, 2 * cluster.PAGE_SIZE)
    if not IS_CONTROL:
        flip_bit(backup, 35)
    status, _ = nodes.run_command("import", "--raw", backup)
    balance = support.read_number(nodes, "primary", 0)
print(f"expected: status=2 balance=100; actual: {status=} {balance=}")
sys.exit((status, balance) != (2, 100))
