"""Clients that send valid requests and read no reply, and the memory and commits of their node meanwhile."""

import collections
import contextlib
import itertools
import multiprocessing
import os
import re
import resource
import socket
import struct
import subprocess
import time
import uuid
from pathlib import Path

CACHE_MIB, LOG_MEMORY_MIB = 64, 96
CLUSTER_OPTIONS = [
    *("--replicas", 1, "--shards", 1, "--secure"),
    *("--cache-size", f"{CACHE_MIB}MiB", "--set", f"log_memory={LOG_MEMORY_MIB}MiB"),
]
PROCESSES = multiprocessing.get_context("fork")
UNCACHED_PAGES = itertools.count(100_000)


def compute_memory_rule(role, has_token, change_count=0):
    """Returns the bytes of docs/reference/resources.md. The other terms for the data are under 10 MB."""
    if role == "log":
        return 510_000_000 + 24 * change_count
    if role == "page":
        return 410_000_000 + 10 * change_count
    port_mib = 128 + 512 * has_token
    return (CACHE_MIB + LOG_MEMORY_MIB + 128 + port_mib << 20) + 210_000_000 * (role == "primary")


def set_thread_count(nodes, role, thread_count):
    path, line = Path(nodes.file), f'role = "{role}"'
    process = f"process = {{ thread_count = {thread_count} }}"
    path.write_text(path.read_text().replace(line, f"{line}\n{process}"))


def measure_memory(nodes, name):
    """Returns the bytes of the node's process without file pages, and those of its port's socket queues."""
    text = subprocess.check_output(["ss", "-HOetmn", f"sport = :{nodes.ports[name]}"], text=True)
    # A cgroup is charged for a connection once it is accepted, and still after it is closed.
    queues = re.findall(r"(?m)^(?!ESTAB.* ino:0 ).*skmem:\(r(\d+).*?,w(\d+)", text)
    status = Path(f"/proc/{nodes.processes[name].pid}/status").read_text()
    process_kib = sum(map(int, re.findall(r"Rss(?:Anon|Shmem):\s*(\d+)", status)))
    return process_kib << 10, sum(map(int, itertools.chain(*queues)))


def measure_peak_memory(nodes, name, duration_s):
    """Returns the result of `measure_memory` with the largest sum within `duration_s`."""
    samples, deadline = [], time.monotonic() + duration_s
    while time.monotonic() < deadline:
        samples.append(measure_memory(nodes, name))
        time.sleep(0.05)
    return max(samples, key=sum)


def measure_commits(primary, duration_s):
    """Commits an uncached page 20 ms after each reply, with the default timeout. Counts the outcomes."""
    outcomes, deadline = collections.Counter(), time.monotonic() + duration_s
    while time.monotonic() < deadline:
        reply = primary.call("TXN.COMMIT", uuid.uuid4().hex, "ADD", next(UNCACHED_PAGES), 0, 1)
        outcomes["ok" if isinstance(reply, int) else re.sub(r"\d{3,}", "N", reply)[:70]] += 1
        time.sleep(0.02)
    return outcomes


def has_enough_successes(outcomes):
    return outcomes["ok"] >= 0.99 * sum(outcomes.values())


def connect_client(endpoint, buffer_bytes):
    """Returns a non-blocking connection that closes with a reset."""
    client = socket.socket()
    client.settimeout(0.2)
    # An Ethernet's segment size, with which the kernel buffers less than on loopback.
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, buffer_bytes)
    client.connect(endpoint[:2])
    client.setblocking(False)
    return client


def fill_pipelines(endpoint, greeting, pipelines, connection_count):
    """Repeats one of `pipelines` on each connection, and replaces those that the node closes."""
    pipelines, clients = itertools.cycle(map(memoryview, pipelines)), [None] * connection_count
    for index in itertools.cycle(range(connection_count)):
        if index == 0:
            time.sleep(0.05)
        try:
            if not clients[index]:
                clients[index] = [connect_client(endpoint, 16384), greeting, next(pipelines)]
            state = clients[index]
            for _ in range(8):
                state[1] = state[1] or state[2]
                state[1] = state[1][state[0].send(state[1]) :]
        except BlockingIOError:
            pass
        except OSError:
            clients[index] = None


@contextlib.contextmanager
def run_senders(send_requests, argument_lists, cores=None):
    """Runs `send_requests` in one process for each of `argument_lists`, until the block ends."""

    def run_sender(*arguments):
        os.sched_setaffinity(0, cores or os.sched_getaffinity(0))
        max_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptors, max_descriptors))
        send_requests(*arguments)

    senders = [PROCESSES.Process(target=run_sender, args=it, daemon=True) for it in argument_lists]
    for sender in senders:
        sender.start()
    try:
        yield
        assert all(sender.is_alive() for sender in senders), "a sender has failed"
    finally:
        for sender in senders:
            sender.kill()
            sender.join()
