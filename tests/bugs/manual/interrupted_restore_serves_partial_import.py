"""A restore serves part of an import, if the source of a snapshot is lost and was truncated inside that import.

Two marked disks are from before the import, and so is the source's replacement. With --control, the
source stays. The pause of the import depends on a race.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import BINARY, Cluster, wait_until
from log_support import MIB, get_metric, write_log
from support import (
    call_with_retry,
    copy_directories,
    kill_nodes,
    mark_restored,
    read_number,
    start_nodes,
)

OPTIONS = ("--replicas", 0, "--shards", 1, "--cache-size", "8MiB")
PAGES = (1, 100_000)
TRANSFER = ("TXN.COMMIT", "transfer", "ADD", PAGES[0], 0, -10, "ADD", PAGES[1], 0, 10)
LAGGING_NODES = ["log-1", "log-2"]
ABOVE_LSN = 1 << 40
# Past the first segment, so that the log can be truncated there.
PAUSE_LSN = ABOVE_LSN + 66 * MIB


def wait_for_metric(nodes, name, metric, minimum):
    elapsed = wait_until(lambda: get_metric(nodes, name, metric) >= minimum, 60, 0.001)
    assert elapsed is not None, f"{name=} did not reach {metric=} {minimum=}"


def import_backup(nodes, backup):
    """Stops page-1 among the records of pages, so that truncation ends there."""
    command = [BINARY, "import", backup, "--above", str(ABOVE_LSN), "--cluster", nodes.file]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    wait_for_metric(nodes, "log-0", "lsn", PAUSE_LSN)
    process.send_signal(signal.SIGSTOP)
    wait_for_metric(nodes, "page-1", "durable_lsn", PAUSE_LSN)
    assert get_metric(nodes, "log-0", "lsn") < ABOVE_LSN + 150 * MIB, "paused after the last page"
    # Until page-1 has reported its durable LSN.
    time.sleep(2)
    nodes.kill_node("page-1", signal.SIGTERM)
    process.send_signal(signal.SIGCONT)
    assert process.wait() == 0


def interrupt_restore(nodes):
    """Kills each lagging node at its first write of an entry, which follows the snapshot."""
    for name in LAGGING_NODES:
        segment = Path(nodes.directory, name, "data", "0000000001.segment")
        options = ["-D", "-f", "-qq", "-o", os.devnull, "-P", segment, "-e", "trace=pwrite64"]
        nodes.prefixes[name] = ["strace", *options, "-e", "inject=pwrite64:signal=KILL"]
    start_nodes(nodes, nodes.logs)
    processes = [nodes.processes[name] for name in LAGGING_NODES]
    assert [process.wait(60) for process in processes] == [-signal.SIGKILL] * 2
    kill_nodes(nodes, nodes.logs)
    nodes.prefixes.clear()


with Cluster(*OPTIONS, "--retention", "1s", "--set", "log_retention=1s") as nodes:
    backup = Path(nodes.directory, "backup")
    with Cluster(*OPTIONS).create() as source:
        assert isinstance(call_with_retry(source, "primary", *TRANSFER), int)
        write_log(source, 160, page_count=160 * 128)
        assert source.run_command("export", backup, timeout=120)[0] == 0
    kill_nodes(nodes.create(), nodes.logs)
    copy_directories(nodes, nodes.logs, ".", "early")
    start_nodes(nodes, nodes.logs)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    import_backup(nodes, backup)
    wait_for_metric(nodes, "log-0", "log_start_lsn", PAUSE_LSN)
    time.sleep(2)
    for name in nodes.computes + nodes.pages + nodes.logs:
        nodes.kill_node(name, signal.SIGTERM)

    copy_directories(nodes, LAGGING_NODES, "early", ".")
    mark_restored(nodes)
    interrupt_restore(nodes)
    if "--control" not in sys.argv:
        copy_directories(nodes, ["log-0"], "early", ".")
        subprocess.run([BINARY, "mark-restored", Path(nodes.directory, "log-0")], check=True)
    # It is newer than the log.
    shutil.rmtree(Path(nodes.directory, "page-0"))
    start_nodes(nodes, nodes.nodes)
    balances = [read_number(nodes, "primary", page) for page in PAGES]
print(f"expected: both changes, neither, or a refusal; actual: {balances=}")
sys.exit(balances == [-10, 0])
