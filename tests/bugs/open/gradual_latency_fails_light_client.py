"""A light client's misses must succeed while the page nodes' latency rises gradually to 15% of the timeout.

A proxy between replica-0 and the page nodes delays the replies. With --control the latency rises in one step.
"""
# cores: 2
# trigger: depends on timing

import queue
import random
import socket
import sys
import threading
import time
from pathlib import Path

from cluster import Cluster
from overload_support import IS_CONTROL, Load

NAME = "replica-0"
READS_PER_SECOND = 100
DELAY_S = 0.15
RAMP_DURATION_S = 1e-6 if IS_CONTROL else 1
ramp_start = float("inf")


def get_delay():
    share = (time.monotonic() - ramp_start) / RAMP_DURATION_S
    return min(max(share, 0), 1) * DELAY_S


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def forward_bytes(source, destination, is_delayed):
    chunks = queue.SimpleQueue()

    def send_chunks():
        while True:
            due_time, data = chunks.get()
            time.sleep(max(0, due_time - time.monotonic()))
            destination.sendall(data)

    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    start_thread(send_chunks)
    while data := source.recv(1 << 20):
        chunks.put((time.monotonic() + get_delay() * is_delayed, data))


def run_proxy(listener, port):
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", port))
        except ConnectionRefusedError:
            client.close()
            continue
        start_thread(forward_bytes, client, server, False)
        start_thread(forward_bytes, server, client, True)


def create_read():
    return ["PAGE.READ", "MIN", 0, random.randrange(300_000_000), 0, 8]


threading.excepthook = lambda _: None
with Cluster("--replicas", 1) as cluster:
    text = cluster.full_text
    for name in cluster.pages:
        listener = socket.create_server(("127.0.0.1", 0))
        start_thread(run_proxy, listener, cluster.ports[name])
        text = text.replace(f':{cluster.ports[name]}"', f':{listener.getsockname()[1]}"')
    proxied_file = f"{cluster.directory}/proxied.toml"
    Path(proxied_file).write_text(text)
    for name in cluster.nodes:
        cluster.start_node(name, "--create", cluster_file=proxied_file if name == NAME else None)
    assert cluster.wait_ready(30) is not None
    time.sleep(1)
    load = Load(cluster, lambda: NAME, READS_PER_SECOND, create_read)
    ramp_start = time.monotonic() + 1
    time.sleep(11)
    load.stop_sending()
    load.print_timeline("requests")
    counts = load.count_results(0, 100)
    print(f"failure_count={counts.total() - counts['OK']} {dict(counts)}")
    sys.exit(set(counts) != {"OK"})
