"""One log disk of a marked copy keeps its unrestored original from starting.

Both current log nodes log "delete its directory". With --control, the copy's disk is from before its mark.
"""

import sys

from cluster import Cluster, wait_until
from copy_disk_support import OPTIONS, install_disk_of_copy, wait_for_refusal
from support import start_nodes

with Cluster(*OPTIONS).create() as original, Cluster(*OPTIONS) as copy:
    install_disk_of_copy(original, copy)

    def count_recovery_warnings():
        return sum(line.startswith("log-2") for line in original.search_logs("cannot finish recovery"))

    # Until log-2 answers, the other two can recover by their restart records and never see its disk.
    warning_count = count_recovery_warnings()
    start_nodes(original, ["log-2"])
    assert wait_until(lambda: count_recovery_warnings() > warning_count, 60) is not None
    start_nodes(original, [name for name in original.nodes if name != "log-2"])
    is_refused = wait_for_refusal(original)
print(f"expected: is_refused=False; actual: {is_refused=}")
sys.exit(is_refused)
