"""After a loss of power soon after its first start, a compute refuses its own directory.

The directory is on ext4 in a loop device. A copy of the device's backing file is what a loss of power leaves.
`ssd_cache_directory` names the node's directory. With --control, the file system is synced before the copy.
"""

import os
import subprocess
import sys
import tempfile
import time

from cluster import Cluster, wait_until

NAME = "replica-0"
root = tempfile.mkdtemp()
image, saved_image, directory = f"{root}/disk.img", f"{root}/saved.img", f"{root}/disk"


def run_command(*arguments):
    subprocess.run(arguments, check=True, capture_output=True)


os.mkdir(directory)
run_command("truncate", "-s", "2G", image)
run_command("mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1", image)
run_command("mount", "-o", "loop,noinit_itable", image, directory)
options = ["--replicas", 1, "--cache-size", "1MiB", "--set", "ssd_cache_size=16MiB"]
options += ["--set", f"ssd_cache_directory={directory}"]
with Cluster(*options) as cluster:
    # The primary runs on another machine, so it must not create its file in `directory` first.
    for name in cluster.logs + cluster.pages:
        cluster.start_node(name, "--create")
    cluster.start_node(NAME, "--data-dir", directory)
    assert wait_until(lambda: cluster.get_admin(NAME, "/ready"), 30) is not None
    for page in range(0, 20000, 10):
        cluster.try_call(NAME, "PAGE.READ", page, 0, 8192)
    # ext4 commits its journal after 5 s, and writes a file's data after 30 s.
    time.sleep(7)
    cluster.kill_node(NAME)
    if "--control" in sys.argv:
        run_command("sync", "--file-system", directory)
    run_command("cp", "--sparse=always", image, saved_image)
    run_command("umount", directory)
    run_command("mount", "-o", "loop", saved_image, directory)
    for path in cluster.list_shared_files(NAME):
        os.unlink(path)
    print({entry.name: entry.stat().st_size for entry in os.scandir(directory)})
    failure_count = 0
    for arguments in [], ["--cold"]:
        cluster.start_node(NAME, "--data-dir", directory, *arguments)
        process = cluster.processes[NAME]
        wait_until(lambda: process.poll() is not None or cluster.get_admin(NAME, "/ready"), 30)
        print(f"{arguments=} exit_status={process.poll()}")
        failure_count += process.poll() is not None
        cluster.kill_node(NAME)
    print(*cluster.search_logs("is not a node's directory"), f"{failure_count=}", sep="\n")
    run_command("umount", directory)
sys.exit(failure_count > 0)
