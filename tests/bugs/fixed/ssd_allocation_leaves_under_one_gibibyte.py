"""An SSD tier of under 1 GiB allocates its file although under 1 GiB then stays free, and all commits stop.

The manual: "The file takes all of its space at its first write, and only if 1 GiB then stays free."
`allocate_file` requires only `missing_bytes + min(1 GiB, missing_bytes)`. The default directory is the node's own,
which in a local cluster is on the log nodes' file system, and those refuse appends under 1 GiB free.

The file system has 1,400 MiB free, and a read on the replica makes its tier of 600 MiB allocate the file.
`--control` uses a tier of 1,100 MiB, for which the check is right.
"""

import os
import subprocess
import sys
import tempfile
import time

from cluster import Cluster, ReplyError, wait_until

MIB = 1 << 20
ssd_mib = 1100 if "--control" in sys.argv else 600
directory = tempfile.mkdtemp()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", directory], check=True)
os.environ["STRESS_DIRECTORY"] = directory


def get_free_mib():
    status = os.statvfs(directory)
    return status.f_bavail * status.f_frsize // MIB


with Cluster("--replicas", 1, "--set", f"ssd_cache_size={ssd_mib}MiB").create() as nodes:
    primary = nodes.connect("primary")
    primary.check_call("TXN.COMMIT", "first", "ADD", 7, 0, 1)
    size_mib = 4096 - get_free_mib() + 1400
    subprocess.run(["mount", "-o", f"remount,size={size_mib}m", directory], check=True)
    time.sleep(2)
    primary.check_call("TXN.COMMIT", "second", "ADD", 7, 0, 1)
    assert nodes.get_metrics("replica-0")["ssd_serving"] == 1, "the tier is not open"

    nodes.connect("replica-0").check_call("PAGE.READ", 7, 0, 8)

    def has_attempted_write():
        metrics = nodes.get_metrics("replica-0")
        return metrics["ssd_written_bytes_total"] + metrics["ssd_failed_writes_total"] > 0

    assert wait_until(has_attempted_write, 10) is not None, "the tier attempted no write"
    time.sleep(3)
    free_mib = get_free_mib()
    replies = [primary.call("TXN.COMMIT", f"later-{index}", "ADD", 7, 0, 1) for index in range(5)]
    errors = [reply for reply in replies if isinstance(reply, ReplyError)]
subprocess.run(["umount", directory], check=True)
print(f"{ssd_mib=} {free_mib=} (expected at least 1024) failed_commit_count={len(errors)} {errors[:1]}")
sys.exit(free_mib < 1024 or bool(errors))
