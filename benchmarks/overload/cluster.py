"""The processes of one run."""

import re
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import isolation
from system import run_command, wait_until

# The unit of the times in /proc/PID/stat.
TICKS_PER_SECOND = 100


@dataclass(frozen=True)
class Topology:
    shard_count: int = 1
    # More than six form a relay tree.
    replica_count: int = 3
    init_options: str = ""
    congestion_control: str = "cubic"

    def list_nodes_by_role(self) -> dict[str, list[str]]:
        return {
            "log": [f"log-{index}" for index in range(3)],
            "page": [f"page-{index}" for index in range(2 * self.shard_count)],
            "primary": ["primary"],
            "replica": [f"replica-{index}" for index in range(self.replica_count)],
        }


class Usage(NamedTuple):
    """A node's totals, or their increases a second."""

    cpu_seconds: float
    received_megabytes: float
    sent_megabytes: float
    disk_read_megabytes: float


def stop_process(process: subprocess.Popen[bytes]) -> None:
    process.kill()
    process.wait()


class Cluster:
    """A running cluster. Closing `cleanup` removes its processes, cgroups and namespaces."""

    def __init__(
        self, binary: Path, topology: Topology, directory: Path, cleanup: ExitStack
    ) -> None:
        self.binary, self.directory, self.cleanup = binary, directory, cleanup
        self.file = directory / "cluster.toml"
        self.names = [name for names in topology.list_nodes_by_role().values() for name in names]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        network = isolation.Network(self.names, topology.congestion_control, cleanup)
        self.write_cluster_file(topology, network)
        cleanup.callback(self.remove_restart_records, self.file.read_text())
        for name in self.names:
            isolation.create_cgroups(name, cleanup)
        for name in self.names:
            self.start_node(name, "--create")
        self.wait_until_ready()

    def write_cluster_file(self, topology: Topology, network: isolation.Network) -> None:
        options = "--disposable --fill-seed 1 --fetch-delay 1ms..5ms --cache-size 128MiB"
        options += " --log-append-delay 4ms --set warm_restart=false --set prewarm=false"
        options += f" --shards {topology.shard_count} {topology.init_options}"
        for role, names in topology.list_nodes_by_role().items():
            hosts = ",".join(map(network.get_host, names))
            options += f" --{role}-host{'' if role == 'primary' else 's'} {hosts}"
        run_command("", self.binary, "init", "--cluster", self.file, *options.split())
        run_command("", self.binary, "credentials", "--cluster", self.file)
        node_header = "[[node]]\nprocess = { thread_count = 2 }"
        self.file.write_text(self.file.read_text().replace("[[node]]", node_header))

    @staticmethod
    def remove_restart_records(cluster_text: str) -> None:
        for database in re.findall(r'^database = "(\w+)"', cluster_text, re.MULTILINE):
            for path in Path("/dev/shm").glob(f"porthold-{database}-*"):
                path.unlink()

    def format_command(self, name: str, *arguments: object) -> list[str]:
        words = [isolation.qualify_name(name), self.binary, *arguments, "--cluster", self.file]
        return ["ip", "netns", "exec", *map(str, words)]

    def start_process(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        command = self.format_command(name, *arguments)
        with open(self.directory / f"{name}.log", "a") as log:
            process = self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        self.cleanup.callback(stop_process, process)
        return process

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def start_node(self, name: str, *options: str) -> None:
        process = self.start_process(name, "node", name, "--allow-faults", *options)
        for cgroup in isolation.list_cgroups(name):
            (cgroup / "cgroup.procs").write_text(str(process.pid))

    def restart_without_data(self, names: list[str]) -> None:
        for name in names:
            stop_process(self.processes[name])
        for name in names:
            shutil.rmtree(self.directory / name)
            self.start_node(name)

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            command = self.format_command(isolation.HUB, "status", "--json")
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            return result.stdout.count('"running"') == len(self.names)

        wait_until(is_ready, "every node was ready")

    def find_log_leader(self) -> str:
        pattern = re.compile(r"is now the leader term=(\d+)")
        logs = {name: self.read_log(name) for name in self.names if name.startswith("log-")}
        return max((int(term), name) for name in logs for term in pattern.findall(logs[name]))[1]

    def read_usage(self, name: str) -> Usage:
        process = self.processes[name]
        if process.poll() is not None:
            message = self.read_log(name)[-500:]
            raise RuntimeError(f"{name} has exit_code={process.returncode}: {message}")
        directory = Path(f"/proc/{process.pid}")
        ticks = (directory / "stat").read_text().rpartition(")")[2].split()[11:13]
        counters = (directory / "net/dev").read_text().partition("uplink:")[2].split()
        cpu_seconds = sum(map(int, ticks)) / TICKS_PER_SECOND
        read_bytes = int((directory / "io").read_text().partition("read_bytes:")[2].split()[0])
        return Usage(cpu_seconds, int(counters[0]) / 1e6, int(counters[8]) / 1e6, read_bytes / 1e6)

    def measure_usage(self, action: Callable[[], None]) -> dict[str, Usage]:
        """Returns the usage a second during `action` of each node that it does not restart."""
        start_time, processes = time.time(), dict(self.processes)
        earlier = {name: self.read_usage(name) for name in self.names}
        action()
        seconds, rates = time.time() - start_time, {}
        for name in self.names:
            if self.processes[name] is processes[name]:
                pairs = zip(earlier[name], self.read_usage(name), strict=True)
                rates[name] = Usage(*((new - old) / seconds for old, new in pairs))
        return rates
