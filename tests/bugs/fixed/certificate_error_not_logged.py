#!/usr/bin/env python3
"""etcd-io/etcd 9400: a node whose certificate or token is refused by its peers must log the cause."""

import contextlib
import json
import os
import re
import shutil
import signal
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


enter_namespaces()
failures = []
with Deployment("--secure", "--replicas", "1") as cluster:
    cluster.run_command("credentials")
    for name in cluster.nodes:
        cluster.start_node(name, "--create")
    assert wait_until(cluster.is_running, 20), "the cluster did not start"
    names = ["replica-0", "log-2", "page-1"]
    for cause, removed_files, pattern in [
        (
            "another authority",
            ["ca.crt", "ca.key", "node.crt", "node.key"],
            r"certificate|issuer|tls|signature",
        ),
        ("another token", ["read-write.token"], r"token|unauthenticated|noauth"),
    ]:
        machine_directory = cluster.directory / removed_files[0]
        shutil.copytree(cluster.directory / "credentials", machine_directory / "credentials")
        cluster_file = shutil.copy(cluster.cluster_file, machine_directory)
        for file_name in removed_files:
            (machine_directory / "credentials" / file_name).unlink()
        subprocess.run(
            [cluster.binary, "credentials", "--cluster", cluster_file],
            check=True,
            capture_output=True,
        )
        for name in names:
            cluster.stop_node(name)
            (cluster.directory / f"{name}.log").unlink()
            cluster.start_node(
                name, "--data-dir", str(cluster.directory / name), cluster_file=cluster_file
            )
        time.sleep(15)
        for name in names:
            lines = [
                line
                for line in cluster.read_log(name).splitlines()
                if "porthold::node: starting" not in line
            ]
            print(cause, name, len(lines), lines[-1:])
            if not re.search(pattern, "\n".join(lines), re.IGNORECASE):
                failures.append(f"{name} with {cause}")
exit_with_result(
    not failures,
    f"no log line names the cause on: {failures}" if failures else "each node logs the cause",
)
