"""As restored_ids_confirm_lost_commit, for a disk that was copied while its node caught up after a snapshot.

With --control, the node catches up first.
"""

import shutil
import sys
import time

import cluster
import support
from log_support import get_metric, split_log_nodes, write_log

DEPOSIT = ("TXN.COMMIT", "deposit", "ADD", 7, 0, 5)
IS_CONTROL = "--control" in sys.argv


def wait_for_metric(nodes, name, metric, minimum):
    elapsed = cluster.wait_until(lambda: get_metric(nodes, name, metric) >= minimum, 60, 0.001)
    assert elapsed is not None, f"{name=} did not reach {metric=} {minimum=}"


with cluster.Cluster("--replicas", 0, "--set", "log_retention=1s") as nodes:
    leader, follower, other = split_log_nodes(nodes.create())
    assert nodes.run_command("fault", "lag", follower)[0] == 0
    page_lsn = write_log(nodes, 140)
    for name in (leader, other):
        wait_for_metric(nodes, name, "log_start_lsn", 1)
    # The page nodes stay older than the restored log.
    assert nodes.run_command("fault", "lag")[0] == 0
    write_log(nodes, 300)
    deposit_lsn = support.call_with_retry(nodes, "primary", *DEPOSIT)
    end_lsn = write_log(nodes, 40)
    time.sleep(3)
    assert nodes.run_command("fault", "lag", follower, "--bytes", "0B")[0] == 0
    # The margin covers the entries that the follower has not yet written.
    wait_for_metric(nodes, follower, "lsn", end_lsn if IS_CONTROL else page_lsn + (128 << 20))
    support.kill_nodes(nodes, [follower, *nodes.nodes])

    for name in (leader, other):
        shutil.rmtree(f"{nodes.directory}/{name}/data")
        shutil.copytree(f"{nodes.directory}/{follower}/data", f"{nodes.directory}/{name}/data")
    support.mark_restored(nodes)
    support.start_nodes(nodes, nodes.nodes)
    restored_balance = support.read_number(nodes, "primary", 7)
    assert IS_CONTROL or restored_balance == 0, f"{restored_balance=}"
    reply = support.call_with_retry(nodes, "primary", *DEPOSIT)
    balance = support.read_number(nodes, "primary", 7)
print(f"expected: balance=5; actual: {balance=} is_old_lsn={reply == deposit_lsn} {reply=}")
sys.exit(balance != 5)
