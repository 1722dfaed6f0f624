"""CACHE.RESIZE under reads kills a compute with SIGBUS while another program keeps /dev/shm full.

The script mounts its own /dev/shm in a private namespace. With --control, nothing fills it.
"""

import multiprocessing
import os
import random
import subprocess
import sys
import time

if "REVIEW_NAMESPACE" not in os.environ:
    setup = 'ip link set lo up && mount -t tmpfs -o size=64m tmpfs /dev/shm || exit 2; exec "$@"'
    sys.exit(
        subprocess.call(
            ["unshare", "--net", "--mount", "sh", "-c", setup, "sh", sys.executable, *sys.argv],
            env={**os.environ, "REVIEW_NAMESPACE": "1"},
        )
    )
from cluster import Cluster, encode_command

PAGE_COUNT, DURATION_SECONDS = 100, 35
is_filling = multiprocessing.RawValue("b", 0)


def fill_shared_memory():
    descriptor = os.open("/dev/shm/filler", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    space = os.statvfs("/dev/shm")
    base_bytes = space.f_bavail * space.f_frsize - (2 << 20)
    os.posix_fallocate(descriptor, 0, base_bytes)
    while True:
        try:
            os.write(descriptor, bytes(64 << 10)) if is_filling.value else os.ftruncate(
                descriptor, base_bytes
            )
        except OSError:
            pass


def read_pages(cluster):
    connection, buffer = cluster.connect("replica-0"), bytearray(1 << 20)
    pages = random.SystemRandom().sample(range(PAGE_COUNT), PAGE_COUNT)
    request = encode_command(
        ["PAGE.READ", "MIN", 0, *[field for page in pages for field in (page * 1000, 0, 8192)]]
    )
    try:
        while True:
            connection.socket.sendall(request + b"ECHO end-of-reply\r\n")
            tail = b""
            while not tail.endswith(b"end-of-reply\r\n"):
                if not (length := connection.socket.recv_into(buffer)):
                    return
                tail = (tail + buffer[max(0, length - 20) : length])[-20:]
    except OSError:
        pass


with Cluster("--replicas", 1, "--cache-size", "1MiB", "--log-memory", "16MiB") as cluster:
    cluster.create()
    replica, connection, resize_count = (
        cluster.processes["replica-0"],
        cluster.connect("replica-0"),
        0,
    )
    # On one CPU, the replica's threads preempt each other more often, as on a busy machine.
    cpu = random.choice(sorted(os.sched_getaffinity(0)))
    for thread_id in os.listdir(f"/proc/{replica.pid}/task"):
        os.sched_setaffinity(int(thread_id), {cpu})
    workers = [
        multiprocessing.Process(target=read_pages, args=(cluster,), daemon=True) for _ in range(4)
    ]
    if "--control" not in sys.argv:
        workers.append(multiprocessing.Process(target=fill_shared_memory, daemon=True))
    for worker in workers:
        worker.start()
    deadline = time.monotonic() + DURATION_SECONDS
    try:
        while time.monotonic() < deadline:
            is_filling.value = 0
            time.sleep(0.002)
            connection.call("CACHE.RESIZE", "1MiB")
            time.sleep(0.025)
            is_filling.value = 1
            time.sleep(0.004)
            resize_count += connection.call("CACHE.RESIZE", "64KiB") == "OK"
            time.sleep(0.012)
    except OSError:
        time.sleep(1)
    exit_status = replica.poll()
    for worker in workers:
        worker.kill()
print(
    f"expected a running replica; actual exit_status={exit_status} after resize_count={resize_count}"
)
sys.exit(1 if exit_status is not None else 0 if resize_count else 2)
