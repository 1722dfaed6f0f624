"""An intact page copy is `failed` instead of rebuilding, once a restored log has forgotten its epoch.

The copy is one of three. It stays down for a restore of one log disk, 1,100 epochs and a truncation.
With --control, there are only 10 epochs.
"""

import os

import support
from cluster import Cluster, wait_until
from epochs_support import RETENTION_OPTIONS, forget_epochs
from log_support import get_metric
from pages_support import IS_CONTROL, get_state, report_result, restore_after_flush

EPOCH_COUNT = 10 if IS_CONTROL else 1100


def rebuild_copy(nodes, last_lsn):
    """Starts `page-0` from its saved directory. Returns whether it reaches `last_lsn`."""
    nodes.kill_node("page-0")
    support.copy_directories(nodes, ["page-0"], "saved", ".")
    nodes.start_node("page-0")

    def has_diverged():
        lines = nodes.search_logs("this node has other records")
        return bool(lines) and get_state(nodes, "page-0") == "failed"

    def has_caught_up():
        return get_metric(nodes, "page-0", "lsn") >= last_lsn

    assert wait_until(lambda: has_diverged() or has_caught_up(), 60) is not None
    return has_caught_up()


support.load_extension()
os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with Cluster("--replicas", 0, "--copies", 3, "--cache-size", "16MiB", *RETENTION_OPTIONS) as nodes:
    nodes.create()
    assert any(restore_after_flush(nodes) for _ in range(40)), "every durable LSN was confirmed"
    last_lsn = forget_epochs(nodes, EPOCH_COUNT)
    support.copy_directories(nodes, ["page-0"], ".", "saved")
    start_index = next((index for index in range(30) if not rebuild_copy(nodes, last_lsn)), None)
    state = get_state(nodes, "page-0")
    report_result(start_index is None, "state='running'", f"{state=} {start_index=}")
