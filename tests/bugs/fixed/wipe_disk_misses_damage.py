"""`fault wipe-disk` must refuse while a running peer has damage that it has not found yet.

With --control no file is damaged, and every wipe must succeed.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from local_cluster import Cluster, Connection, get_binary, wait_until

is_control = "--control" in sys.argv


def is_running(cluster):
    nodes = json.loads(cluster.run_command("status", "--json"))["nodes"]
    return all(node["state"] == "running" for node in nodes)


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        os.fsync(file.fileno())


statuses = {}
for wiped, pattern in [
    ("log-0", "log-2/data/*.segment"),
    ("page-0", "page-1/data/*.run"),
]:
    with Cluster(get_binary(), "--replicas", "0") as cluster:
        directory, payload = Path(cluster.directory), os.urandom(8192)
        Connection(cluster.addresses["primary"]).call("TXN.COMMIT", "a", "WRITE", 7, 0, payload)
        marker = payload[:64]

        def find_file(directory=directory, pattern=pattern, marker=marker):
            return next((it for it in directory.glob(pattern) if marker in it.read_bytes()), None)

        assert wait_until(find_file, 60), f"no file matches pattern={pattern}"
        assert wait_until(lambda: is_running(cluster), 60), "a node is not running"
        cluster.run_command("fault", "kill", wiped)
        command = [cluster.binary, "fault", "wipe-disk", wiped, "--dir", directory]
        if not is_control:
            path = find_file()
            flip_bit(path, path.read_bytes().index(marker))
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        print(result.stderr.strip())
        statuses[pattern] = (result.returncode, (directory / wiped).exists())
expected = (0, False) if is_control else (2, True)
print(f"expected (status, is_kept)={expected}; actual {statuses}")
sys.exit(set(statuses.values()) != {expected})
