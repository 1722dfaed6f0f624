"""A log node that is 50 ms from the others keeps up with the brief's 11 MB/s, but never recovers after its disk is replaced.

Recovery copies with 512 KiB in flight, which is slower than the log at that distance. The source truncates ahead of
the copy, which starts again from a new snapshot, for as long as the load lasts. The node stays `loading`, so the
log has no fault tolerance. With --control, the round trip is 10 ms.
"""

import contextlib
import os
import queue
import random
import shutil
import socket
import sys
import threading
import time
from pathlib import Path

import cluster
import log_support

ROUND_TRIP_S = 0.010 if "--control" in sys.argv else 0.050
LOG_BYTES_PER_SECOND, PAGES_PER_COMMIT = 11_000_000, 16
LOG_RETENTION_S, RECOVERY_TIMEOUT_S = 10, 100
stop_event = threading.Event()


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def receive_chunks(source, chunks):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            chunks.put((time.monotonic() + ROUND_TRIP_S / 2, data))
    chunks.put((0, b""))


def send_chunks(destination, chunks):
    with contextlib.suppress(OSError):
        while (chunk := chunks.get())[1]:
            time.sleep(max(0, chunk[0] - time.monotonic()))
            destination.sendall(chunk[1])
        destination.shutdown(socket.SHUT_RDWR)


def accept_connections(listener, target):
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(target.split(":"))
        except OSError:
            client.close()
            continue
        for source, destination in (client, server), (server, client):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            chunks = queue.SimpleQueue()
            start_thread(receive_chunks, source, chunks)
            start_thread(send_chunks, destination, chunks)


def write_delayed_file(nodes, names):
    """Returns a cluster file that reaches each of `names` through a proxy that adds ROUND_TRIP_S."""
    text = Path(nodes.file).read_text()
    for name in names:
        listener, target = socket.create_server(("127.0.0.1", 0)), nodes.nodes[name]["address"]
        start_thread(accept_connections, listener, target)
        text = text.replace(f'"{target}"', f'"127.0.0.1:{listener.getsockname()[1]}"')
    path = Path(nodes.directory, f"{names[0]}-delayed.toml")
    path.write_text(text)
    return path


def run_load(nodes):
    connection, due_at = nodes.connect("primary"), time.monotonic()
    writes = [
        word
        for page in range(PAGES_PER_COMMIT)
        for word in ("WRITE", page, 0, os.urandom(cluster.PAGE_SIZE))
    ]
    while not stop_event.is_set():
        connection.call("TXN.COMMIT", cluster.create_uuid7(random), *writes)
        due_at += PAGES_PER_COMMIT * cluster.PAGE_SIZE / LOG_BYTES_PER_SECOND
        time.sleep(max(0, due_at - time.monotonic()))


def measure_lag_mib(nodes):
    return (
        log_support.get_metric(nodes, "log-0", "lsn")
        - log_support.get_metric(nodes, "log-2", "lsn")
    ) >> 20


with cluster.Cluster(
    "--replicas", 0, "--retention", "2s", "--set", f"log_retention={LOG_RETENTION_S}s"
) as nodes:
    near_file, far_file = (
        write_delayed_file(nodes, ["log-2"]),
        write_delayed_file(nodes, ["log-0", "log-1"]),
    )
    for name in nodes.nodes:
        nodes.start_node(
            name,
            "--create",
            cluster_file={"log-0": near_file, "log-1": near_file, "log-2": far_file}.get(name),
        )
    assert (
        nodes.wait_ready(60) is not None and cluster.wait_until(nodes.find_primary, 30) is not None
    )
    start_thread(run_load, nodes)
    assert (
        cluster.wait_until(
            lambda: log_support.get_metric(nodes, "log-0", "log_start_lsn") > 0,
            LOG_RETENTION_S + 60,
        )
        is not None
    )
    assert measure_lag_mib(nodes) < 4 and nodes.find_log_leader() != "log-2", (
        "log-2 must keep up as a follower"
    )
    nodes.kill_node("log-2")
    shutil.rmtree(f"{nodes.directory}/log-2/data")
    nodes.start_node("log-2", cluster_file=far_file)

    def is_recovered():
        return nodes.get_admin("log-2", "/ready") and measure_lag_mib(nodes) < 4

    recovery_s = cluster.wait_until(is_recovered, RECOVERY_TIMEOUT_S, 0.5)
    state = nodes.get_states()["log-2"]
    print(*nodes.search_logs("cannot finish recovery")[-2:], sep="\n")
    stop_event.set()
    assert cluster.wait_until(is_recovered, 60 + 2 * LOG_RETENTION_S) is not None, (
        "no recovery without load"
    )
print(f"expected: log-2 catches up under load; actual: {recovery_s=} {state=}")
sys.exit(recovery_s is None)
