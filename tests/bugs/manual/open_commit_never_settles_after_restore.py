"""After a restore, a Rust commit whose outcome is open must get a final result.

Its SINCE lies in the restore's gap, so the port answers TOOOLD for ever. With --control, its SINCE
is from before the copy.
"""

import subprocess
import sys
import tempfile

from clients_support import build_driver
from cluster import Cluster, wait_until
from sqlite_support import pause_nodes
from support import copy_directories, execute_in_process, kill_nodes, mark_restored, start_nodes


def start_cluster(nodes):
    start_nodes(nodes, nodes.nodes)
    assert nodes.wait_ready(30) is not None, nodes.list_unready()
    assert wait_until(nodes.find_primary, 30) is not None, "no primary"


def commit_until_confirmed(process, commit_id):
    for _ in range(10):
        if (result := execute_in_process(process, f"commit {commit_id}")).startswith("OK"):
            return int(result[3:])
    raise AssertionError(result)


with tempfile.TemporaryDirectory() as directory, Cluster("--replicas", 1) as nodes:
    driver = build_driver(directory, "clients_line_driver")
    nodes.create()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([driver, nodes.file], **pipes) as process:
        copied_lsn = commit_until_confirmed(process, "copied")
        kill_nodes(nodes, nodes.nodes)
        copy_directories(nodes, nodes.logs + nodes.pages, ".", "copy")
        start_cluster(nodes)
        lost_lsn = commit_until_confirmed(process, "lost")
        command = f"commit open {copied_lsn if '--control' in sys.argv else lost_lsn}"
        with pause_nodes(nodes, nodes.logs):
            result = execute_in_process(process, command)
            assert result.startswith("UNKNOWN"), result
            kill_nodes(nodes, nodes.nodes)
        copy_directories(nodes, nodes.logs + nodes.pages, "copy", ".")
        mark_restored(nodes)
        start_cluster(nodes)
        assert execute_in_process(process, "reopen") == "OK"
        commit_until_confirmed(process, "restored")
        results = [execute_in_process(process, command) for _ in range(100)]
open_count = sum(result.startswith("UNKNOWN") for result in results)
print(
    f"expected: a resend settles the commit; actual: {open_count} of 100 resends on a healthy "
    f"cluster are open, the last with: {results[-1]}"
)
sys.exit(int(results[-1].startswith("UNKNOWN")))
