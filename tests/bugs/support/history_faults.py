"""Fault injection of history_load.py. At most one log disk and one page copy are lost at a time."""

import contextlib
import glob
import multiprocessing
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from cluster import Connection, encode_command, wait_until

now = time.monotonic


def send_overload(endpoint, duration, seed):
    """Floods a compute with reads that miss, on 40 connections, and discards the replies."""
    generator, deadline = random.Random(seed), now() + duration
    with contextlib.suppress(OSError):
        sockets = [Connection(endpoint, 1).socket for _ in range(40)]
        batches = [
            b"".join(
                encode_command(
                    ["TAG", tag][: 2 * (index % 2)]
                    + [
                        "PAGE.READ",
                        "MIN",
                        0,
                        *(value for _ in range(50) for value in (generator.randrange(10**8), 0, 8)),
                    ]
                )
                for tag in range(20)
            )
            for index in range(40)
        ]
        pending = [b""] * 40
        [item.setblocking(False) for item in sockets]
        while now() < deadline:
            for index, item in enumerate(sockets):
                pending[index] = pending[index] or batches[generator.randrange(index % 2, 40, 2)]
                with contextlib.suppress(BlockingIOError):
                    pending[index] = pending[index][item.send(pending[index]) :]
                with contextlib.suppress(BlockingIOError):
                    item.recv(1 << 20)
            time.sleep(0.1)
    os._exit(0)


class FaultInjector:
    def __init__(self, cluster, profile, seed, phase):
        self.cluster, self.profile, self.phase, self.generator = (
            cluster,
            profile,
            phase,
            random.Random(seed),
        )
        self.busy, self.threads, self.saved_lsn = set(), [], None

    def observe(self, name, is_met, details):
        self.phase["observations"].append((name, bool(is_met), details))

    def stop_nodes(self, nodes, signal_number=signal.SIGKILL):
        start = now()
        for node in nodes:
            status = self.cluster.processes[node].poll()
            self.observe(
                "O1 no process exits by itself",
                status is None,
                f"node={node} status={status} time={start}",
            )
            self.cluster.signal_node(node, signal_number)
        for node in nodes:
            process = self.cluster.processes[node]
            if signal_number != signal.SIGKILL:
                wait_until(lambda: process.poll() is not None, 13, 0.01)
                self.observe(
                    "D9 SIGTERM exits in time",
                    process.poll() in (0, -signal.SIGTERM),
                    f"node={node} status={process.poll()} time={start}",
                )
            self.cluster.kill_node(node)

    def choose_nodes(self, target):
        cluster, generator = self.cluster, self.generator
        if "+" in target:
            return list(
                dict.fromkeys(
                    node for part in target.split("+") for node in self.choose_nodes(part)
                )
            )
        if target in ("leader", "follower", "followers"):
            leader = cluster.find_log_leader() or generator.choice(cluster.logs)
            return (
                [leader]
                if target == "leader"
                else generator.sample(
                    [node for node in cluster.logs if node != leader], 1 + (target == "followers")
                )
            )
        if target in ("primary", "replica", "replicas"):
            primary = cluster.find_primary() or "primary"
            replicas = [node for node in cluster.computes if node != primary]
            return {
                "primary": [primary],
                "replica": [generator.choice(replicas)],
                "replicas": replicas,
            }[target]
        groups = dict(
            logs=cluster.logs,
            pages=cluster.pages,
            computes=cluster.computes,
            all=list(cluster.nodes),
            shard=cluster.pages[:2],
            some=generator.sample(list(cluster.nodes), len(cluster.nodes) // 3),
        )
        return (
            list(groups[target])
            if target in groups
            else [target]
            if target in cluster.nodes
            else [generator.choice(groups[target + "s"])]
        )

    def apply_fault(self, fault, generator):
        cluster, kind, nodes, duration = (
            self.cluster,
            fault["kind"],
            fault["nodes"],
            fault["duration"],
        )
        directory = f"{cluster.directory}/{nodes[0]}"
        if kind in ("kill", "cold", "terminate", "reboot", "crash-loop", "restart"):
            for _ in range(4 if kind == "crash-loop" else 1):
                self.stop_nodes(nodes, signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
                if kind == "reboot":
                    [os.unlink(path) for node in nodes for path in cluster.list_shared_files(node)]
                time.sleep(
                    0
                    if kind in ("crash-loop", "restart")
                    else duration * (self.profile["is_serial"] or generator.choice((0, 0.2, 1)))
                )
                for node in nodes:
                    cluster.start_node(
                        node, *["--cold"] * (kind == "cold" and node in cluster.computes)
                    )
                time.sleep(generator.random() ** 2 * 0.5 * (kind == "crash-loop"))
        elif kind in ("pause", "pause-often"):
            deadline = now() + duration
            while now() < deadline:
                [cluster.signal_node(node, signal.SIGSTOP) for node in nodes]
                time.sleep(duration if kind == "pause" else generator.uniform(0.02, 0.7))
                [cluster.signal_node(node, signal.SIGCONT) for node in nodes]
                time.sleep(generator.uniform(0.001, 0.03))
        elif kind in ("isolate", "lag"):
            [cluster.run_command("fault", kind, node, timeout=5) for node in nodes]
            time.sleep(duration * (2 if kind == "lag" and not self.profile["is_serial"] else 1))
            [
                cluster.run_command(
                    "fault",
                    *(["heal", node] if kind == "isolate" else ["lag", node, "--bytes", "0B"]),
                )
                for node in nodes
            ]
        elif kind in ("cut", "cut-one-way"):
            links = [
                (source, destination)
                for source in nodes
                for destination in fault["peers"]
                if source != destination
            ]
            links += [link[::-1] for link in links] * (kind == "cut")
            cluster.network.cut_links(links)
            time.sleep(duration)
            cluster.network.restore_links(links)
        elif kind == "throttle":
            cluster.network.set_egress_rate(nodes[0], generator.choice((500, 4000, 30000)))
            time.sleep(duration)
            cluster.network.set_egress_rate(nodes[0], None)
        elif kind == "lossy":
            command = [*cluster.network.prefixes[nodes[0]], "nft"]
            fault["percent"] = generator.choice((2, 10, 30))
            subprocess.run(
                [
                    *command,
                    f"table ip loss {{ chain input {{ type filter hook input priority 0; ip saddr != 10.77.0.1 numgen random mod 100 < {fault['percent']} drop; }}; }}",
                ],
                check=True,
            )
            time.sleep(duration)
            subprocess.run([*command, "delete table ip loss"], check=True)
        elif kind == "reset":
            for _ in range(generator.choice((1, 10))):
                subprocess.run(
                    [
                        *cluster.network.prefixes[nodes[0]],
                        "ss",
                        "--kill",
                        "--tcp",
                        "state",
                        "established",
                    ],
                    capture_output=True,
                )
                time.sleep(duration / 10)
        elif kind in ("clear", "resize"):
            with (
                contextlib.suppress(OSError),
                contextlib.closing(cluster.connect(nodes[0], 2)) as connection,
            ):
                connection.call(
                    *(
                        ["CACHE.CLEAR"]
                        if kind == "clear"
                        else ["CACHE.RESIZE", f"{int(128 * 400 ** generator.random())}KiB"]
                    )
                )
        elif kind == "promote":
            fault["result"] = cluster.run_command("promote", nodes[0], timeout=20)
        elif kind == "reload":
            [
                cluster.signal_node(node, signal.SIGHUP)
                for node in nodes
                if cluster.get_admin(node, "/health")
            ]
        elif kind == "clock":
            fault["offset"] = generator.choice(
                (0, 0, 30, -30, 7200, -7200, 200000, -200000, 40_000_000)
            )
            [write_clock_offset(cluster, node, fault["offset"]) for node in nodes]
        elif kind == "overload":
            process = multiprocessing.Process(
                target=send_overload,
                args=(cluster.endpoints[nodes[0]], duration, generator.random()),
            )
            process.start()
            process.join()
        elif kind in ("wipe", "old-disk", "corrupt"):
            self.stop_nodes(nodes)
            if kind == "corrupt":
                paths = [
                    path
                    for path in glob.glob(f"{directory}/data/**", recursive=True)
                    if os.path.isfile(path) and os.path.getsize(path) > 4096
                ]
                for path in generator.sample(paths, min(2, len(paths))):
                    with open(path, "r+b") as file:
                        file.seek(generator.randrange(100, min(os.path.getsize(path), 4 << 20) - 4))
                        file.write(generator.randbytes(4))
            elif kind == "old-disk" and not os.path.exists(f"{directory}.old"):
                copy_directory(directory, f"{directory}.old")
                fault["kind"] = "save-disk"
            else:
                shutil.rmtree(directory)
                if kind == "old-disk":
                    os.rename(f"{directory}.old", directory)
            cluster.start_node(nodes[0])
            time.sleep(1)
            self.observe(
                "L2 G8 V1 node rebuilds",
                wait_until(
                    lambda: cluster.get_admin(nodes[0], "/ready"),
                    self.profile["duration"] + 40,
                    0.2,
                )
                is not None,
                str(fault),
            )
            time.sleep(2)
        else:
            raise ValueError(f"unknown fault kind={kind}")

    def run_fault(self, fault, locks, seed):
        try:
            self.apply_fault(fault, random.Random(seed))
        finally:
            fault["end"] = now()
            self.phase["faults"].append(fault)
            self.busy -= locks

    def start_fault(self, specification):
        """`specification` is "kind target" or, for a cut, "kind source destination"."""
        kind, target, *peer_targets = specification.split()
        fault = dict(
            kind=kind,
            specification=specification,
            nodes=self.choose_nodes(target),
            peers=peer_targets and self.choose_nodes(peer_targets[0]),
            duration=self.generator.choice(self.profile["fault_durations"]),
            start=now(),
        )
        locks = (
            set()
            if kind in ("clock", "promote")
            else {f"cut {len(self.threads) % 3}"}
            if peer_targets
            else set(fault["nodes"])
        )
        if kind in ("wipe", "old-disk", "corrupt"):
            locks.add(f"{fault['nodes'][0][:3]} disk")
        if not locks & self.busy:
            self.busy |= locks
            self.threads.append(
                threading.Thread(
                    target=self.run_fault, args=(fault, locks, self.generator.random())
                )
            )
            self.threads[-1].start()

    def wait_for_faults(self):
        [thread.join() for thread in self.threads]

    def run_schedule(self, duration):
        deadline = now() + duration
        if self.profile["is_serial"]:
            for specification in self.profile["faults"]:
                time.sleep(self.profile["fault_interval"])
                primary = self.cluster.find_primary()
                for part in specification.split(" & "):
                    self.start_fault(part)
                    time.sleep(0.01)
                self.wait_for_faults()
                self.observe(
                    "O17 M6 every node becomes ready",
                    self.cluster.wait_ready(30) is not None,
                    specification,
                )
                if re.fullmatch(
                    r"(kill|restart|reboot|terminate|pause) (logs|leader|followers?)", specification
                ):
                    time.sleep(2)
                    self.observe(
                        "F7 primary keeps its role",
                        self.cluster.find_primary() == primary,
                        specification,
                    )
            time.sleep(self.profile["fault_interval"])
            return
        while now() < deadline:
            time.sleep(self.generator.expovariate(1 / self.profile["fault_interval"]))
            if (
                self.profile["faults"]
                and sum(thread.is_alive() for thread in self.threads)
                < self.profile["max_fault_count"]
            ):
                self.start_fault(self.generator.choice(self.profile["faults"]))
        self.wait_for_faults()


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)


def write_clock_offset(cluster, node, offset_seconds):
    path = f"{cluster.directory}/{node}.clock"
    temporary_path = f"{path}.{threading.get_ident()}"
    with open(temporary_path, "w") as output:
        output.write(f"{offset_seconds:+d}\n")
    os.replace(temporary_path, path)
    return path
