"""An import with the default gap continues below the LSNs of a restore that the source's cluster file records.

The operator exports, restores the disks, and later imports that backup. A token of the restored
history must get TOOOLD. --control leaves out the restore of disks.
"""
# trigger: depends on timing
import sys
from cluster import Cluster
from restore_support import OPTIONS, send_payment, start_cluster, stop_nodes
from support import exit_with_result, mark_restored

with Cluster(*OPTIONS).create() as source:
    backup = f"{source.directory}/monday.backup"
    assert isinstance(send_payment(source, "first", 100), int)
    source.check_command("export", backup)
    if "--control" not in sys.argv:
        stop_nodes(source)
        mark_restored(source)
        start_cluster(source, source.nodes)
    lost_lsn = send_payment(source, "second", 900)
    assert isinstance(lost_lsn, int), lost_lsn
    stop_nodes(source)
    # Both gaps have a random length, so each import is the lower one with a probability of about 0.5.
    for _ in range(20):
        with Cluster(*OPTIONS).create() as target:
            target.check_command("import", backup)
            reply = target.try_call("primary", "PAGE.READ", "MIN", lost_lsn, "FORMAT", "I64", 1, 0, 8)
        if not str(reply).startswith("TOOOLD"):
            break
exit_with_result(str(reply).startswith("TOOOLD"), f"expected TOOOLD for {lost_lsn=}; actual {reply=}")
