"""tikv/tikv 17256: deleting all data must free the disks, although few writes follow."""

import subprocess
import time
from pathlib import Path

from cluster import Cluster, wait_until
from support import exit_with_result, try_commit, write_random_pages

SETTINGS = ("--set", "log_retention=2s", "--set", "max_staleness=1s")


def measure_mebibytes(directory):
    result = subprocess.run(["du", "-sm", directory], capture_output=True, text=True)
    return int(result.stdout.split()[0])


with Cluster("--replicas", 0, "--retention", "2s", *SETTINGS, is_supervised=True) as nodes:
    write_random_pages(nodes, 38400)
    time.sleep(10)

    def measure_disks():
        names = ("page-0", "page-1", "log-0")
        return {name: measure_mebibytes(Path(nodes.directory, name)) for name in names}

    def commit_and_check_disks():
        return try_commit(nodes, 50000) and all(measure_disks()[name] < 30 for name in nodes.pages)

    before = measure_disks()
    nodes.connect("primary", 10).check_call("TXN.COMMIT", "drop", "DISCARD", 0, 38400)
    is_freed = wait_until(commit_and_check_disks, 75, 0.1) is not None
    after = measure_disks()
exit_with_result(
    is_freed, f"MiB before DISCARD {before}, after it {after} (retention=2s, waited up to 75 s)"
)
