"""`fault wipe-disk` must refuse while a running peer has damage that it has not found yet.

With --control no file is damaged, and every wipe must succeed.
"""

import contextlib
import os
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from pages_support import flip_bit

is_control = "--control" in sys.argv
statuses = {}
for wiped, pattern in [
    ("log-0", "log-2/data/*.segment"),
    ("page-0", "page-1/data/*.run"),
]:
    with Cluster("--replicas", 0, is_supervised=True) as nodes:
        directory = Path(nodes.directory)
        payload = os.urandom(8192)
        nodes.connect("primary", 3).check_call("TXN.COMMIT", "a", "WRITE", 7, 0, payload)
        marker = payload[:64]

        def find_file(directory=directory, pattern=pattern, marker=marker):
            for path in directory.glob(pattern):
                # The node can rename or delete a file after it was listed.
                with contextlib.suppress(FileNotFoundError):
                    if marker in path.read_bytes():
                        return path
            return None

        assert wait_until(find_file, 60), f"no file matches pattern={pattern}"
        assert wait_until(nodes.is_running, 60), "a node is not running"
        nodes.check_command("fault", "kill", wiped)
        if not is_control:
            path = find_file()
            flip_bit(path, path.read_bytes().index(marker))
        status, output = nodes.run_command("fault", "wipe-disk", wiped, timeout=120)
        print(output)
        statuses[pattern] = (status, (directory / wiped).exists())
expected = (0, False) if is_control else (2, True)
print(f"expected (status, is_kept)={expected}; actual {statuses}")
sys.exit(set(statuses.values()) != {expected})
