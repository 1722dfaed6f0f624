"""After another program fills two log disks suddenly, the log has no leader, so `LATEST` and `MIN` reads fail.

With --control, that program leaves 500 MiB, which is inside the reserve. FULL_COUNT=3 fills every disk.
"""

# cores: 2

import collections
import os
import shutil
import subprocess
import sys
import time
import uuid

import pages_support
from cluster import Cluster, ReplyError
from pages_support import IS_CONTROL, MIB

FULL_COUNT = int(os.environ.get("FULL_COUNT", 2))


def classify_reply(name, *command):
    reply = nodes.try_call(name, *command)
    return reply.kind if isinstance(reply, ReplyError) else "OK"


def set_disk_size(name, size_bytes):
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", f"{nodes.directory}/{name}"], check=True)


def try_commit():
    return classify_reply("primary", "TXN.COMMIT", uuid.uuid4().hex, "TIMEOUT", 300, "ADD", 7, 0, 1)


with Cluster("--replicas", 1) as nodes, pages_support.limit_disks(nodes, nodes.logs, 2000 * MIB):
    nodes.create()
    assert try_commit() == "OK"
    time.sleep(2)
    leader = nodes.find_log_leader()
    names = sorted(nodes.logs, key=lambda name: name != leader)[:FULL_COUNT]
    for name in names:
        set_disk_size(name, shutil.disk_usage(f"{nodes.directory}/{name}").used + 500 * MIB * IS_CONTROL)
    start_time, counts = time.monotonic(), collections.Counter()
    while (elapsed_s := time.monotonic() - start_time) < 20:
        replies = {
            "commit": try_commit(),
            "latest": classify_reply("replica-0", "PAGE.READ", "LATEST", "TIMEOUT", 300, 7, 0, 8),
            "min": classify_reply("replica-0", "PAGE.READ", "MIN", 0, "TIMEOUT", 300, 7, 0, 8),
        }
        counts.update(replies.items() if elapsed_s > 12 else [])
        time.sleep(0.2)
    leader = nodes.find_log_leader()
    for name in names:
        set_disk_size(name, 2000 * MIB)
    time.sleep(4)
    print(f"after the space is freed: {try_commit()}", end="; ")
print(f"expected: commits get OVERLOADED and reads succeed; actual: {leader=} {dict(counts)}")
sys.exit(set(counts) != {("commit", "OVERLOADED"), ("latest", "OK"), ("min", "OK")})
