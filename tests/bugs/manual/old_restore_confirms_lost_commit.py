"""As restored_ids_confirm_lost_commit, for a restore that 0.3.0 completed before the upgrade.

OLD_PORTHOLD_BIN must name a build of 0.3.0. With --control, the write is not stalled.
"""

import os
import subprocess
import sys
from pathlib import Path

import cluster
import support
from lost_deposit_support import DEPOSIT, restore_lagging_disk
from sqlite_support import IS_CONTROL

os.environ["STRESS_DIRECTORY"] = "/dev/shm"
cluster.BINARY = os.environ["OLD_PORTHOLD_BIN"]
with cluster.Cluster("--replicas", 0) as nodes:
    nodes.create()
    deposit_lsn = restore_lagging_disk(nodes)
    directories = [Path(nodes.directory, name) for name in nodes.logs]
    subprocess.run([cluster.BINARY, "mark-restored", *directories], check=True)
    support.start_nodes(nodes, nodes.nodes)
    restored_balance = support.read_number(nodes, "primary", 7)
    assert IS_CONTROL or restored_balance == 100, f"{restored_balance=}"
    support.kill_nodes(nodes, nodes.nodes)

    cluster.BINARY = os.environ["PORTHOLD_BIN"]
    support.start_nodes(nodes, nodes.nodes)
    reply = support.call_with_retry(nodes, "primary", *DEPOSIT)
    balance = support.read_number(nodes, "primary", 7)
print(f"expected: balance=105; actual: {balance=} is_old_lsn={reply == deposit_lsn} {reply=}")
sys.exit(balance != 105)
