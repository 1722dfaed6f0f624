"""A log node takes an intact segment of an unknown version for damage, and deletes it.

The header of log-0's segment gets the next version and a valid checksum, as a later release would write it.
With --ids a commit id file gets it instead. With --control the manifest does, which the node refuses.
"""

import glob
import hashlib
import os
import signal
import sys
import time

from cluster import Cluster, wait_until
from upgrade_support import require

pattern = "manifest" if "--control" in sys.argv else "*.ids" if "--ids" in sys.argv else "*.segment"


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return (checksum ^ 0xFFFFFFFF).to_bytes(4, "little")


def hash_files(directory):
    return {
        entry.name: hashlib.sha256(open(entry.path, "rb").read()).digest()
        for entry in os.scandir(directory)
    }


with Cluster("--replicas", 0) as cluster:
    cluster.create()
    connection, directory = cluster.connect("primary"), f"{cluster.directory}/log-0/data"
    # 40 MiB of log, since an id file is written after 32 MiB.
    for index in range(40):
        operations = [
            value for page in range(128) for value in ("WRITE", page, 0, os.urandom(8192))
        ]
        require(
            isinstance(
                connection.call("TXN.COMMIT", f"id-{index}", "TIMEOUT", 10000, *operations), int
            ),
            "a commit failed",
        )
    require(wait_until(lambda: glob.glob(f"{directory}/*.ids"), 10) is not None, "no id file")
    time.sleep(2)
    cluster.kill_node("log-0", signal.SIGTERM)
    with open(min(glob.glob(f"{directory}/{pattern}")), "r+b") as file:
        header = bytearray(file.read(32))
        require(compute_crc32c(header[:28]) == header[28:], "unexpected header layout")
        header[8] += 1
        file.seek(0)
        file.write(header[:28] + compute_crc32c(header[:28]))
    before = hash_files(directory)
    cluster.start_node("log-0")
    wait_until(lambda: cluster.processes["log-0"].poll() is not None, 6)
    exit_status = cluster.processes["log-0"].poll()
    cluster.kill_node("log-0")
    after = hash_files(directory)
    changes = {
        name: "changed" if name in after else "deleted"
        for name in sorted(before)
        if after.get(name) != before[name]
    }
    print("\n".join(cluster.search_logs("damaged|has format")))
    print(
        f"expected a refusal and no changed file, actual: exit_status={exit_status} changes={changes}"
    )
    sys.exit(1 if changes else 0)
