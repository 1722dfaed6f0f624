"""Commits that outrun the subscriptions on the log nodes' links."""

import os
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, ReplyError, wait_until

os.environ["STRESS_DIRECTORY"] = "/dev/shm"
RATE = "800mbit" if "--control" in sys.argv else "8mbit"
WRITER_COUNT = 20
is_finished = threading.Event()


def write_commits(connection, page):
    """Offers 40 kB/s."""
    while not is_finished.is_set():
        next_time = time.monotonic() + 0.2
        write = ("WRITE", page, 0, os.urandom(8000))
        connection.call("TXN.COMMIT", uuid.uuid4(), "TIMEOUT", 30000, *write)
        is_finished.wait(next_time - time.monotonic())


def is_stale(connection):
    reply = connection.call("PAGE.READ", "MIN", 0, "TIMEOUT", 1000, WRITER_COUNT, 0, 8)
    if is_error := isinstance(reply, ReplyError):
        print(f"{reply=}")
    return is_error


def check_replicas(*link_commands):
    """Exits with 1 if a replica goes stale. Each log node first runs `link_commands`."""
    with Cluster("--replicas", 6, "--shards", 1, "--cache-size", "64MiB", has_network=True) as nodes:
        nodes.create()
        writers = [nodes.connect("primary", 70) for _ in range(WRITER_COUNT)]
        readers = [nodes.connect(name) for name in nodes.computes if name != "primary"]
        for name in nodes.logs:
            for command in link_commands:
                subprocess.run([*nodes.prefixes[name], *command.split()], check=True)
        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            results = pool.map(write_commits, writers, range(WRITER_COUNT))
            try:
                elapsed_s = wait_until(lambda: any(map(is_stale, readers)), 120, 0.2)
            finally:
                is_finished.set()
            list(results)
    has_stale_replica = elapsed_s is not None
    print(f"expected: every replica serves MIN; actual: {has_stale_replica=} {elapsed_s=}")
    sys.exit(has_stale_replica)
