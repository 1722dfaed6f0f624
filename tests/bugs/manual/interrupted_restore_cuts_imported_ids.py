"""A marked restore that is interrupted after a snapshot cuts the id files inside an import (L2).

The only current disk is truncated among the import's 2.4 million ids. Without its node, no primary then
starts. With AFTER_IMPORT_MIB=34, one starts, but a resend gets EXPIRED. With --control, the restore is not
interrupted. The pause of the import depends on a race.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import BINARY, Cluster, wait_until
from log_support import MIB, get_metric, write_log
from support import (
    call_with_retry,
    commit_filler,
    copy_directories,
    create_uuid_v7,
    kill_nodes,
    mark_restored,
    start_nodes,
)

OPTIONS = ("--replicas", 0, "--shards", 1, "--cache-size", "8MiB")
PAYMENT = ("TXN.COMMIT", create_uuid_v7(), "ADD", 1, 0, 10)
LAGGING_NODES = ["log-1", "log-2"]
ABOVE_LSN = 1 << 40
# Past the first segment, so that the log can be truncated there.
PAUSE_LSN = ABOVE_LSN + 66 * MIB


def wait_for_metric(nodes, name, metric, minimum):
    elapsed = wait_until(lambda: get_metric(nodes, name, metric) >= minimum, 60, 0.001)
    assert elapsed is not None, f"{name=} did not reach {metric=} {minimum=}"


def import_backup(nodes, backup):
    """Stops page-1 among the records of ids, so that truncation ends there."""
    command = [BINARY, "import", backup, "--above", str(ABOVE_LSN), "--cluster", nodes.file]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    wait_for_metric(nodes, "log-0", "lsn", PAUSE_LSN)
    process.send_signal(signal.SIGSTOP)
    wait_for_metric(nodes, "page-1", "durable_lsn", PAUSE_LSN)
    assert get_metric(nodes, "log-0", "lsn") < ABOVE_LSN + 91 * MIB, "paused after the last id"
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
        lsn = call_with_retry(source, "primary", *PAYMENT)
        commit_filler(source, "primary", 2_400_000, since=False)
        write_log(source, 2)
        assert source.run_command("export", backup, timeout=120)[0] == 0
    kill_nodes(nodes.create(), nodes.logs)
    copy_directories(nodes, nodes.logs, ".", "early")
    start_nodes(nodes, nodes.logs)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    import_backup(nodes, backup)
    write_log(nodes, int(os.environ.get("AFTER_IMPORT_MIB", 0)))
    wait_for_metric(nodes, "log-0", "log_start_lsn", PAUSE_LSN)
    time.sleep(2)
    for name in nodes.computes + nodes.pages + nodes.logs:
        nodes.kill_node(name, signal.SIGTERM)

    copy_directories(nodes, LAGGING_NODES, "early", ".")
    mark_restored(nodes)
    if "--control" not in sys.argv:
        interrupt_restore(nodes)
    start_nodes(nodes, nodes.nodes)
    assert wait_until(lambda: all(nodes.get_admin(name, "/ready") for name in nodes.logs), 60)
    time.sleep(2)
    kill_nodes(nodes, ["log-0", "primary"])
    nodes.start_node("primary", "--cold")
    reply = call_with_retry(nodes, "primary", *PAYMENT, timeout=20)
    print(*nodes.search_logs("not all recorded")[-1:])
print(f"expected: reply={lsn}; actual: {reply=}")
sys.exit(reply != lsn)
