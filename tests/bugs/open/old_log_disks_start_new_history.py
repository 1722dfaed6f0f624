"""Past the failure budget, the log must refuse service. With old disks, while the last process that saw
a commit is down, it serves without that commit. With --control, that process starts too.

The old directories keep their files' creation times, as in a snapshot of a disk. With --copy they are
copied back file by file, which the log detects.
"""

import os
import shutil
import signal
import sys

import cluster
import support


def commit_and_stop(nodes, commit_id):
    lsn = support.call_with_retry(nodes, "primary", "TXN.COMMIT", commit_id, "ADD", 1, 0, 1)
    assert isinstance(lsn, int), lsn
    for name in nodes.pages:

        def has_commit(name=name):
            return nodes.get_metrics(name).get("lsn", 0) >= lsn

        assert cluster.wait_until(has_commit, 30) is not None
    for name in list(nodes.nodes):
        nodes.kill_node(name, signal.SIGTERM)
    for path in nodes.list_shared_files():
        os.unlink(path)


def move_directories(nodes, names, source, destination):
    for name in names:
        target = os.path.join(nodes.directory, destination, name)
        shutil.rmtree(target, ignore_errors=True)
        os.renames(os.path.join(nodes.directory, source, name), target)


is_control = "--control" in sys.argv
with cluster.Cluster("--replicas", 0) as nodes:
    commit_and_stop(nodes.create(), "first")
    move_directories(nodes, nodes.nodes, ".", "copy")
    support.copy_directories(nodes, nodes.nodes, "copy", ".")
    support.start_nodes(nodes, nodes.nodes)
    commit_and_stop(nodes, "second")
    old_names = [name for name in nodes.nodes if name != "page-0"]
    restore_directories = support.copy_directories if "--copy" in sys.argv else move_directories
    restore_directories(nodes, old_names, "copy", ".")
    support.start_nodes(nodes, [*nodes.logs, "primary", "page-0" if is_control else "page-1"])
    if cluster.wait_until(nodes.find_primary, 10 if is_control else 60) is not None:
        balance = support.read_number(nodes, "primary", 1)
        print(f"expected a refusal or balance=2; actual balance={balance}")
        sys.exit(balance != 2)
