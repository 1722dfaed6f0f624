"""What a cell does to its nodes."""

import random
import signal
import time
from contextlib import ExitStack
from dataclasses import dataclass
from fnmatch import fnmatch

import isolation
from cluster import Cluster, Usage
from system import sleep_until


@dataclass(frozen=True)
class Fault:
    # A glob of node names, `leader` or `followers`.
    node_pattern: str
    # Selects only the matching node that sends the most.
    is_busiest_only: bool = False
    link_megabytes_per_second: float = 0
    cpu_cores: float = 0
    # These two apply only to page nodes.
    disk_reads_per_second: float = 0
    disk_megabytes_per_second: float = 0
    # Added to every round trip to the nodes.
    delay_seconds: float = 0
    # The bounds of a stall's length. The gap between two is three times as long.
    stall_seconds: tuple[float, float] | None = None
    is_paused: bool = False
    # Kills the nodes and starts them with empty directories.
    is_wiped: bool = False

    def select_nodes(self, cluster: Cluster, demand: dict[str, Usage]) -> list[str]:
        leader = cluster.find_log_leader()
        followers = [name for name in cluster.names if name.startswith("log-") and name != leader]
        matches = [name for name in cluster.names if fnmatch(name, self.node_pattern)]
        names = {"leader": [leader], "followers": followers}.get(self.node_pattern, matches)
        if self.is_busiest_only:
            return [max(names, key=lambda name: demand[name].sent_megabytes)]
        return names

    def apply_to_nodes(
        self, cluster: Cluster, names: list[str], end_time: float, undo: ExitStack
    ) -> None:
        """Applies the fault until `undo` is closed. With stalls, returns at `end_time`."""
        for name in names:
            if self.link_megabytes_per_second:
                isolation.limit_link(name, self.link_megabytes_per_second * 1e6, undo)
            if self.cpu_cores:
                isolation.limit_cpu(name, self.cpu_cores, undo)
            if rate := self.disk_reads_per_second:
                isolation.limit_disk_reads(name, cluster.directory, "iops", rate, undo)
            if rate := self.disk_megabytes_per_second:
                isolation.limit_disk_reads(name, cluster.directory, "bps", rate * 1e6, undo)
            if self.delay_seconds:
                isolation.delay_link(name, self.delay_seconds, undo, cluster.cleanup)
            if self.is_paused:
                cluster.processes[name].send_signal(signal.SIGSTOP)
                undo.callback(cluster.processes[name].send_signal, signal.SIGCONT)
        if self.is_wiped:
            cluster.restart_without_data(names)
        if self.stall_seconds:
            stall_nodes(cluster, names, self.stall_seconds, end_time)


def stall_nodes(
    cluster: Cluster, names: list[str], stall_seconds: tuple[float, float], end_time: float
) -> None:
    """Stops and continues each node independently until `end_time`."""
    events = []
    for name in names:
        generator, event_time = random.Random(name), time.time()
        while (event_time := event_time + 3 * generator.uniform(*stall_seconds)) < end_time:
            events.append((event_time, name, signal.SIGSTOP))
            event_time += generator.uniform(*stall_seconds)
            events.append((event_time, name, signal.SIGCONT))
    for event_time, name, signal_number in sorted(events):
        sleep_until(event_time)
        cluster.processes[name].send_signal(signal_number)
