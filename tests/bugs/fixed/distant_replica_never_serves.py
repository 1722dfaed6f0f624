"""superfly/litefs 167: a replica in a distant region must start and serve."""

import collections
import contextlib
import queue
import random
import socket
import threading
import time
from pathlib import Path

from cluster import Cluster, ReplyError, wait_until
from support import exit_with_result, try_commit


class Link:
    """A TCP proxy on loopback that delays each direction by delay_s, and forwards nothing while is_cut is true."""

    def __init__(self, target: str, delay_s: float = 0.0) -> None:
        self.target, self.delay_s, self.is_cut = target, delay_s, False
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            with contextlib.suppress(OSError):
                server = socket.create_connection(self.target.split(":"))
                for source, destination in [(client, server), (server, client)]:
                    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    chunks = queue.SimpleQueue()
                    threading.Thread(
                        target=self.receive_chunks, args=(source, chunks), daemon=True
                    ).start()
                    threading.Thread(
                        target=self.send_chunks, args=(destination, chunks), daemon=True
                    ).start()

    def receive_chunks(self, source: socket.socket, chunks: queue.SimpleQueue) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                chunks.put((time.monotonic() + self.delay_s, data))
        chunks.put((0, b""))

    def send_chunks(self, destination: socket.socket, chunks: queue.SimpleQueue) -> None:
        with contextlib.suppress(OSError):
            while (chunk := chunks.get())[1]:
                time.sleep(max(0, chunk[0] - time.monotonic()))
                while self.is_cut:
                    time.sleep(0.05)
                destination.sendall(chunk[1])
            destination.shutdown(socket.SHUT_RDWR)


def write_proxied_file(nodes, links: dict) -> Path:
    """Write a copy of the cluster file that reaches each node of links through its proxy."""
    text = Path(nodes.file).read_text()
    for link in links.values():
        text = text.replace(f'"{link.target}"', f'"{link.address}"')
    path = Path(nodes.directory, "proxied.toml")
    path.write_text(text)
    return path


def read_counter(nodes, page):
    """Return the i64 at offset 0 of page on the replica, or the error reply."""
    reply = nodes.try_call("replica-0", "PAGE.READ", "TIMEOUT", 5000, "FORMAT", "I64", page, 0, 8)
    return reply if isinstance(reply, ReplyError) else int(reply[1][1])


results = []
passed = True
with Cluster("--replicas", 1) as nodes:
    links = {name: Link(nodes.nodes[name]["address"]) for name in nodes.logs + nodes.pages}
    proxied_file = write_proxied_file(nodes, links)
    for name in nodes.nodes.keys() - {"replica-0"}:
        nodes.start_node(name, "--create")
    assert wait_until(lambda: try_commit(nodes), 20), "the cluster did not start"
    for round_trip_ms in (400, 650):
        for link in links.values():
            link.delay_s = round_trip_ms / 2000
        nodes.start_node("replica-0", "--cold", cluster_file=proxied_file)
        is_ready = wait_until(lambda: nodes.try_call("replica-0", "PING") == "PONG", 10) is not None
        outcomes = collections.Counter()
        start_time = time.monotonic()
        while time.monotonic() < start_time + 6:
            page = random.randrange(10**6)
            try_commit(nodes, page)
            reply = read_counter(nodes, page)
            outcomes["exact" if reply == 1 else str(reply)[:40]] += 1
        passed &= is_ready and set(outcomes) == {"exact"}
        results.append(f"{round_trip_ms} ms: ready={is_ready} {dict(outcomes)}")
        nodes.kill_node("replica-0")
exit_with_result(passed, "; ".join(results))
