"""An intact page copy is `failed` if it first starts over 1,024 epochs after a restore of one log disk.

Its durable LSN must be above the commit LSN that the disk has saved. That needs a crash just after a
flush, so the script repeats the restore. With --control, there are only 10 epochs.
"""

import os
import shutil
import time

import cluster
import support
from pages_support import IS_CONTROL, get_metric, get_state, report_result, write_pages
from sqlite_support import connect_database

EPOCH_COUNT = 10 if IS_CONTROL else 1100


def restore_after_flush(nodes):
    """Returns whether the durable LSN of `page-0` is unconfirmed. If so, that node stays stopped."""
    lsn = write_pages(nodes, 1000, 1, 7)
    while (durable_lsn := get_metric(nodes, "page-0", "durable_lsn")) < lsn:
        write_pages(nodes, 1000, 1, 7)
    source_name = nodes.find_log_leader()
    if source_name is None:
        return False
    for process in nodes.processes.values():
        process.kill()
    support.kill_nodes(nodes, nodes.nodes)
    for name in set(nodes.logs) - {source_name}:
        shutil.rmtree(f"{nodes.directory}/{name}/data")
        shutil.copytree(f"{nodes.directory}/{source_name}/data", f"{nodes.directory}/{name}/data")
    support.mark_restored(nodes)
    support.start_nodes(nodes, set(nodes.nodes) - {"page-0"})
    assert cluster.wait_until(nodes.find_primary, 60) is not None, "no primary"
    if str(support.read_number(nodes, "primary", 1000, "MIN", durable_lsn)).startswith("TOOOLD"):
        return True
    nodes.start_node("page-0")
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    return False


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
