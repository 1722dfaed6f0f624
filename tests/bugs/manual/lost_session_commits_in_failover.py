"""A new Rust commit of a session that a restore has broken must fail with TooOld, also in a failover.

The commit is first sent after the restore, to a paused primary. With --control, the primary runs.
"""

import signal
import subprocess
import sys
import tempfile

from clients_support import build_driver
from cluster import Cluster, wait_until
from support import (
    copy_directories,
    execute_in_process,
    kill_nodes,
    mark_restored,
    read_number,
    start_nodes,
)

CALL_TIMEOUT_S = 60


def commit_deposit(process, commit_id):
    result = execute_in_process(process, f"commit {commit_id}")
    assert result.startswith("OK"), result
    return int(result[3:])


with (
    tempfile.TemporaryDirectory() as directory,
    Cluster("--replicas", 1, "--candidates", 1, "--shards", 1) as nodes,
):
    driver = build_driver(directory, "clients_line_driver")
    nodes.create()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([driver, nodes.file, str(CALL_TIMEOUT_S)], **pipes) as process:
        copied_lsn = commit_deposit(process, "copied")
        kill_nodes(nodes, nodes.nodes)
        copy_directories(nodes, nodes.logs + nodes.pages, ".", "copy")
        start_nodes(nodes, nodes.nodes)
        lost_token = commit_deposit(process, "lost")
        kill_nodes(nodes, nodes.nodes)
        copy_directories(nodes, nodes.logs + nodes.pages, "copy", ".")
        mark_restored(nodes)
        start_nodes(nodes, nodes.nodes)
        assert nodes.wait_ready(60) is not None, nodes.list_unready()
        assert execute_in_process(process, "reopen") == "OK"
        commit_deposit(process, "restored")
        assert read_number(nodes, "replica-0", 1) == 2, "the restore has lost no commit"
        if "--control" not in sys.argv:
            assert wait_until(nodes.find_primary, 30) is not None, "no primary"
            primary = max(nodes.computes, key=lambda name: nodes.get_metrics(name, 30)["is_primary"])
            nodes.signal_node(primary, signal.SIGSTOP)
        result = execute_in_process(process, f"commit new {copied_lsn} {lost_token}")
        balance = int(execute_in_process(process, "read").split("(")[1].rstrip(")"))
print(f"expected: balance=2 after TOOOLD; actual: {balance=} after {result}")
sys.exit(balance != 2 or not result.startswith("TOOOLD"))
