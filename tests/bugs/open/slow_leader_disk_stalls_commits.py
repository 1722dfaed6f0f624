"""A log leader whose disk is slower than the log stays the leader, and stops all commits for seconds, again and again.

Both followers are healthy, and could commit without it. But the leader takes no append while 128 MiB wait for its own disk,
and it steps down only if one write takes 15 s. A disk of over 8.5 MB/s never does. It needs the blkio controller of cgroup v1.
With --control, a follower has the slow disk.
"""

# trigger: depends on timing
import collections
import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

import cluster
import log_support

LOG_BYTES_PER_SECOND, DISK_BYTES_PER_SECOND = 20_000_000, 12_000_000
CONNECTION_COUNT, PAGES_PER_COMMIT, LOAD_SECONDS = 8, 4, 60
commit_times, errors, stop_event = [], collections.Counter(), threading.Event()


def mount_disk(path):
    """Mounts an ext4 file system on a loop device, which ends with the script's mount namespace."""
    os.mkdir(path)
    subprocess.run(["mkfs.ext4", "-q", "-m0", f"{path}.img", "3G"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", f"{path}.img", path], check=True)
    os.rmdir(f"{path}/lost+found")


def run_client(nodes, index):
    generator, connection = random.Random(index), nodes.connect("primary", 30)
    pages = range(index * PAGES_PER_COMMIT, (index + 1) * PAGES_PER_COMMIT)
    writes = [word for page in pages for word in ("WRITE", page, 0, os.urandom(cluster.PAGE_SIZE))]
    interval_s = CONNECTION_COUNT * PAGES_PER_COMMIT * cluster.PAGE_SIZE / LOG_BYTES_PER_SECOND
    while not stop_event.is_set():
        sent_at = time.monotonic()
        reply = connection.call("TXN.COMMIT", cluster.create_uuid7(generator), *writes)
        if isinstance(reply, int):
            commit_times.append(time.monotonic())
        else:
            errors[reply.kind] += 1
        time.sleep(max(0, sent_at + interval_s - time.monotonic()))


with cluster.Cluster("--replicas", 0, "--retention", "2s", "--set", "log_retention=2s") as nodes:
    for name in nodes.logs:
        mount_disk(f"{nodes.directory}/{name}")
    nodes.create()
    leader, follower, _ = log_support.split_log_nodes(nodes)
    slow_name = follower if "--control" in sys.argv else leader
    device = os.stat(f"{nodes.directory}/{slow_name}").st_dev
    cgroup = Path(f"/sys/fs/cgroup/blkio/porthold-{os.urandom(4).hex()}")
    limit_path, device_name = cgroup / "blkio.throttle.write_bps_device", f"{os.major(device)}:{os.minor(device)}"
    cgroup.mkdir()
    try:
        (cgroup / "cgroup.procs").write_text(str(nodes.processes[slow_name].pid))
        limit_path.write_text(f"{device_name} {DISK_BYTES_PER_SECOND}")
        clients = [threading.Thread(target=run_client, args=(nodes, index)) for index in range(CONNECTION_COUNT)]
        for client in clients:
            client.start()
        time.sleep(LOAD_SECONDS)
        stop_event.set()
        is_leader_unchanged = nodes.find_log_leader() == leader
        for client in clients:
            client.join()
    finally:
        limit_path.write_text(f"{device_name} 0")
        nodes.kill_node(slow_name)
        cgroup.rmdir()
assert len(commit_times) * PAGES_PER_COMMIT * cluster.PAGE_SIZE > 0.8 * LOAD_SECONDS * DISK_BYTES_PER_SECOND
commit_times.sort()
outages_s = [round(end - start, 1) for start, end in zip(commit_times, commit_times[1:]) if end - start > 1.5]
print(f"expected: at most one failover; actual: {outages_s=} {is_leader_unchanged=} errors={dict(errors)}")
sys.exit(len(outages_s) > 1)
