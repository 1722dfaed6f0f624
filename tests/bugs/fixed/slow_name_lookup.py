#!/usr/bin/env python3
"""etcd-io/etcd 9594: the first name server is silent, so each lookup succeeds on the second after 2 s."""

import collections
import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import tomllib
from local_cluster import ServerError, exit_with_result, get_binary


def wait_until(predicate, timeout_s: float) -> bool:
    """Poll predicate until it is true. Connection and server errors count as false."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, ServerError):
            if predicate():
                return True
        time.sleep(0.1)
    return False


def get_http_status(admin_address: str, path: str) -> int:
    connection = http.client.HTTPConnection(admin_address, timeout=5)
    connection.request("GET", path)
    return connection.getresponse().status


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


def replace_file(target: str, directory: Path, text: str) -> Path:
    """Bind-mount a new file with text over target, in this mount namespace only."""
    source = directory / Path(target).name
    source.write_text(text)
    run_shell(f"mount --bind {source} {target}")
    return source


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


def serve_dns(server: socket.socket) -> None:
    """Answer every A query with 127.0.0.1, and every other query with no record."""
    while True:
        query, client = server.recvfrom(512)
        question = query[12 : query.index(b"\0", 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        answer = struct.pack(">HHHIH4B", 0xC00C, 1, 1, 0, 4, 127, 0, 0, 1) if is_ipv4 else b""
        server.sendto(
            query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4, 0, 0) + question + answer, client
        )


enter_namespaces()
silent_server, working_server = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
silent_server.bind(("127.0.0.52", 53))
working_server.bind(("127.0.0.53", 53))
threading.Thread(target=serve_dns, args=(working_server,), daemon=True).start()
with Deployment(
    "--hosts", "db.porthold.test", "--listen", "127.0.0.1", "--no-tls", "--replicas", "1"
) as cluster:
    cluster.run_command("credentials")
    resolver_file = replace_file("/etc/resolv.conf", cluster.directory, "nameserver 127.0.0.53\n")
    for name in cluster.nodes:
        cluster.start_node(name, "--create")
    assert wait_until(cluster.is_running, 20), "the cluster did not start with a working resolver"
    resolver_file.write_text("options timeout:2\nnameserver 127.0.0.52\nnameserver 127.0.0.53\n")
    start_time = time.monotonic()
    socket.getaddrinfo("db.porthold.test", 7400)
    lookup_s = time.monotonic() - start_time
    names = ["replica-0", "log-1"]
    for name in names:
        cluster.stop_node(name, signal.SIGTERM)
        cluster.start_node(name)
    admin_addresses = [
        "127.0.0.1:" + cluster.nodes[name]["admin_address"].split(":")[1] for name in names
    ]

    def are_ready():
        return all(get_http_status(address, "/ready") == 200 for address in admin_addresses)

    has_rejoined = wait_until(are_ready, 40)
    statuses = {
        name: get_http_status(address, "/ready") for name, address in zip(names, admin_addresses)
    }
    states = collections.Counter(cluster.get_states().values())
    resolver_file.write_text("nameserver 127.0.0.53\n")
    has_recovered = wait_until(are_ready, 20)
exit_with_result(
    has_rejoined,
    f"lookup={lookup_s:.1f}s: /ready of restarted nodes {statuses}, `status` shows {dict(states)}; "
    f"ready once lookups are fast: {has_recovered}",
)
