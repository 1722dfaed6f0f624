"""A commit whose upload takes 10 s must succeed within a timeout of 25 s.

The Rust client reaches only the primary. With --control it also reaches a replica.
"""

import contextlib
import socket
import subprocess
import sys
import tempfile
import threading
import time

from clients_support import build_driver, parse_calls
from cluster import Cluster

PAGE_COUNT, BYTES_PER_SECOND, TIMEOUT_MS = 1000, 800_000, 25_000
accepted_sockets = []


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
            time.sleep(len(data) / BYTES_PER_SECOND)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def run_proxy(listener, address):
    for _ in range(100):
        client, server = listener.accept()[0], socket.create_connection(address)
        accepted_sockets.append(client)
        for pair in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


with (
    tempfile.TemporaryDirectory() as directory,
    Cluster("--replicas", 1, "--shards", 1, "--cache-size", "64MiB") as cluster,
):
    driver = build_driver(directory)
    cluster.create()
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    arguments = (listener, cluster.endpoints["primary"][:2])
    threading.Thread(target=run_proxy, args=arguments, daemon=True).start()
    target = f"primary=127.0.0.1:{listener.getsockname()[1]}"
    if "--control" in sys.argv:
        target += f",replica-0={cluster.nodes['replica-0']['address']}"
    command = [driver, target, str(TIMEOUT_MS), "commit", str(PAGE_COUNT), "1"]
    (call,) = parse_calls(subprocess.check_output(command, text=True))
print(
    f"expected: the commit succeeds on one connection; actual: {len(accepted_sockets)} "
    f"connections, and after {call.duration_ms} ms: {call.result}"
)
sys.exit(0 if call.result.startswith("OK") else 1)
