"""An intact page copy is `failed` if it first starts over 1,024 epochs after a restore of one log disk.

Its durable LSN must be above the commit LSN that the disk has saved. That needs a crash just after a
flush, so the script repeats the restore. With --control, there are only 10 epochs.
"""

import os
import time

import cluster
import support
from pages_support import IS_CONTROL, get_state, report_result, restore_after_flush
from sqlite_support import connect_database

EPOCH_COUNT = 10 if IS_CONTROL else 1100

support.load_extension()
os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with cluster.Cluster("--replicas", 0, "--shards", 1, "--cache-size", "16MiB").create() as nodes:
    assert any(restore_after_flush(nodes) for _ in range(40)), "every durable LSN was confirmed"
    reader = connect_database(nodes.file, "timeout_ms=60000")
    for _ in range(EPOCH_COUNT):
        connect_database(nodes.file, "role=primary&takeover=1&timeout_ms=60000").close()
    reader.close()
    nodes.start_node("page-0")

    def has_settled():
        return get_state(nodes, "page-0") in ("running", "failed")

    assert cluster.wait_until(has_settled, 60) is not None
    # Its peer can confirm it before the log answers.
    time.sleep(3)
    state = get_state(nodes, "page-0")
    report_result(state == "running", "state='running'", f"{state=}")
