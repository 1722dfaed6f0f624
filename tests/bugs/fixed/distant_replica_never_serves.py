#!/usr/bin/env python3
"""superfly/litefs 167: a replica in a distant region must start and serve."""

import collections
import contextlib
import json
import os
import queue
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path

import tomllib
from local_cluster import Connection, ServerError, exit_with_result, get_binary


def wait_until(predicate, timeout_s: float) -> bool:
    """Poll predicate until it is true. Connection and server errors count as false."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, ServerError):
            if predicate():
                return True
        time.sleep(0.1)
    return False


def try_call(address: str, *arguments, timeout_s: float = 10.0):
    """Send one command on a new connection, and return its reply or its exception."""
    try:
        connection = Connection(address, timeout_s)
        with connection.socket, connection.reader:
            return connection.call(*arguments)
    except (OSError, ServerError) as error:
        return error


def try_commit(address: str, page: int = 7) -> bool:
    return isinstance(try_call(address, "TXN.COMMIT", uuid.uuid4().hex, "ADD", page, 0, 1), int)


def read_counter(address: str, page: int, *position):
    """Return the i64 at offset 0 of page, or the exception."""
    reply = try_call(address, "PAGE.READ", *position, "FORMAT", "I64", page, 0, 8)
    return reply if isinstance(reply, Exception) else int(reply[1][1])


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def enter_namespaces(shared_memory_size: str = "2g") -> None:
    """Re-execute in new user, network and mount namespaces, with a private loopback and /dev/shm."""
    if "PORTHOLD_IN_NAMESPACES" not in os.environ:
        os.environ["PORTHOLD_IN_NAMESPACES"] = "1"
        os.execvp(
            "unshare", ["unshare", "--map-root-user", "--net", "--mount", sys.executable, *sys.argv]
        )
    run_shell(f"ip link set lo up && mount -t tmpfs -o size={shared_memory_size} tmpfs /dev/shm")


class Deployment:
    """A cluster of `porthold node` processes, as in docs/operations.md."""

    def __init__(self, *init_options: str) -> None:
        self.binary, self.processes = get_binary(), {}
        self.directory = Path(tempfile.mkdtemp())
        self.cluster_file = self.directory / "cluster.toml"
        self.run_command("init", *init_options)
        self.nodes = {
            node["name"]: node for node in tomllib.loads(self.cluster_file.read_text())["node"]
        }
        self.addresses = {name: node["address"] for name, node in self.nodes.items()}

    def run_command(self, command: str, *arguments: str) -> str:
        line = [self.binary, command, "--cluster", self.cluster_file, *arguments]
        return subprocess.run(line, capture_output=True, text=True, timeout=60).stdout

    def start_node(self, name: str, *options: str, prefix=(), cluster_file=None) -> None:
        line = [
            *prefix,
            self.binary,
            "node",
            "--cluster",
            cluster_file or self.cluster_file,
            name,
            *options,
        ]
        with open(self.directory / f"{name}.log", "a") as log_file:
            self.processes[name] = subprocess.Popen(line, stdout=log_file, stderr=log_file)

    def stop_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def get_states(self) -> dict:
        return {
            node["name"]: node["state"]
            for node in json.loads(self.run_command("status", "--json"))["nodes"]
        }

    def is_running(self) -> bool:
        return set(self.get_states().values()) == {"running"}

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def __enter__(self) -> "Deployment":
        return self

    def __exit__(self, *_) -> None:
        for name in list(self.processes):
            if os.environ.get("PRINT_NODE_LOGS"):
                print(name, self.read_log(name)[-1500:], sep="\n")
            self.stop_node(name)
        shutil.rmtree(self.directory, ignore_errors=True)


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


def write_proxied_file(cluster, links: dict) -> Path:
    """Write a copy of the cluster file that reaches each node of links through its proxy."""
    text = cluster.cluster_file.read_text()
    for name, link in links.items():
        text = text.replace(f'"{cluster.addresses[name]}"', f'"{link.address}"')
    path = cluster.cluster_file.with_name("proxied.toml")
    path.write_text(text)
    return path


enter_namespaces()
results, passed = [], True
with Deployment("--replicas", "1") as cluster:
    links = {
        name: Link(cluster.addresses[name])
        for name in cluster.nodes
        if name.startswith(("log", "page"))
    }
    proxied_file = write_proxied_file(cluster, links)
    for name in cluster.nodes.keys() - {"replica-0"}:
        cluster.start_node(name, "--create")
    primary, replica = cluster.addresses["primary"], cluster.addresses["replica-0"]
    assert wait_until(lambda: try_commit(primary), 20), "the cluster did not start"
    for round_trip_ms in (400, 650):
        for link in links.values():
            link.delay_s = round_trip_ms / 2000
        cluster.start_node("replica-0", "--cold", cluster_file=proxied_file)
        is_ready = wait_until(lambda: try_call(replica, "PING") == "PONG", 10)
        outcomes = collections.Counter()
        start_time = time.monotonic()
        while time.monotonic() < start_time + 6:
            page = random.randrange(10**6)
            try_commit(primary, page)
            reply = read_counter(replica, page, "TIMEOUT", 5000)
            outcomes["exact" if reply == 1 else str(reply)[:40]] += 1
        passed &= is_ready and set(outcomes) == {"exact"}
        results.append(f"{round_trip_ms} ms: ready={is_ready} {dict(outcomes)}")
        cluster.stop_node("replica-0")
exit_with_result(passed, "; ".join(results))
