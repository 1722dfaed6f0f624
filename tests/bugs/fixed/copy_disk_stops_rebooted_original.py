"""After a reboot, one log disk of a marked copy keeps its unrestored original from starting.

Both current log nodes stay `loading`. With --control, the copy's disk is from before its mark.
"""

import sys
from pathlib import Path

from cluster import Cluster
from copy_disk_support import OPTIONS, install_disk_of_copy, wait_for_refusal
from support import start_nodes

with Cluster(*OPTIONS).create() as original, Cluster(*OPTIONS) as copy:
    install_disk_of_copy(original, copy)
    for record_path in original.list_shared_files():
        Path(record_path).unlink()
    start_nodes(original, original.nodes)
    is_refused = wait_for_refusal(original)
print(f"expected: is_refused=False; actual: {is_refused=}")
sys.exit(is_refused)
