"""After a restore of a lagging log disk, the resend of a lost commit gets its old LSN and does not run.

The follower's segment write is stalled, while it still writes commit id files. Its disk is restored
on every log node, so that it does not matter from which the primary loads its ids.
With --control, the write is not stalled.
"""

import os
import sys

import cluster
import support
from lost_deposit_support import DEPOSIT, restore_lagging_disk
from sqlite_support import IS_CONTROL

os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with cluster.Cluster("--replicas", 0) as nodes:
    nodes.create()
    deposit_lsn = restore_lagging_disk(nodes)
    support.mark_restored(nodes)
    support.start_nodes(nodes, nodes.nodes)
    restored_balance = support.read_number(nodes, "primary", 7)
    assert IS_CONTROL or restored_balance == 100, f"{restored_balance=}"
    reply = support.call_with_retry(nodes, "primary", *DEPOSIT)
    balance = support.read_number(nodes, "primary", 7)
print(f"expected: balance=105; actual: {balance=} is_old_lsn={reply == deposit_lsn} {reply=}")
sys.exit(balance != 105)
