#!/usr/bin/env python3
"""redis/redis 6358: a host has an IPv6 and an IPv4 address, and IPv6 packets are dropped. Nodes must use IPv4."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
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


enter_namespaces()
with Deployment(
    "--hosts", "db1", "--listen", "127.0.0.1", "--no-tls", "--replicas", "1"
) as cluster:
    cluster.run_command("credentials")
    replace_file("/etc/hosts", cluster.directory, "127.0.0.1 localhost\n::1 db1\n127.0.0.1 db1\n")
    run_shell("""tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 1mbit &&
        tc qdisc add dev lo parent 1:1 pfifo limit 0 &&
        tc filter add dev lo parent 1: protocol ipv6 u32 match u32 0 0 flowid 1:1""")
    for name in cluster.nodes:
        cluster.start_node(name, "--create")

    def is_ready():
        return get_http_status("127.0.0.1:7401", "/ready") == 200

    passed = wait_until(is_ready, 30)
    socket.create_connection(("db1", 7400), timeout=1).close()  # Python falls back to IPv4.
    run_shell("tc qdisc del dev lo root")
    is_ready_when_refused = wait_until(is_ready, 20)
exit_with_result(
    passed,
    f"ready while IPv6 is dropped={passed}; ready once IPv6 is refused instead={is_ready_when_refused}",
)
