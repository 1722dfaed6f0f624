"""The network namespaces and cgroups of one run. Their names contain the process id.

Each node has a namespace behind a router namespace of its own. The router shapes both directions,
so a link's queue is in the network and not in the sender's socket.
"""

import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from system import run_command

# The namespace that joins the routers. The load generator runs in it.
HUB = "bench"
LINK_QUEUE = "200ms"
MIN_CPU_PERIOD_US, MIN_CPU_QUOTA_US = 10_000, 1100
CGROUP_ROOT = Path("/sys/fs/cgroup")
IS_CGROUP_V2 = (CGROUP_ROOT / "cgroup.controllers").exists()


def qualify_name(name: str) -> str:
    return f"porthold-{os.getpid()}-{name}"


class Network:
    """Closing `cleanup` deletes the namespaces."""

    def __init__(self, names: list[str], congestion_control: str, cleanup: ExitStack) -> None:
        self.subnets = {name: f"10.{index + 1}" for index, name in enumerate(names)}
        self.cleanup = cleanup
        hub = self.create_namespace(HUB)
        for name, subnet in self.subnets.items():
            router, node = self.create_namespace(f"{name}-router"), self.create_namespace(name)
            for parent, child, link in (hub, router, f"{subnet}.1"), (router, node, f"{subnet}.0"):
                parent_commands = f"""link add {name} up type veth peer uplink netns {child}
                    address add {link}.1/24 dev {name}"""
                child_commands = f"""link set uplink up
                    link set lo up
                    address add {link}.2/24 dev uplink
                    route add default via {link}.1 congctl {congestion_control}"""
                run_command(f"ip -n {parent} -batch -", input_text=parent_commands)
                run_command(f"ip -n {child} -batch -", input_text=child_commands)
            route = f"{subnet}.0.0/24 via {subnet}.1.2 congctl {congestion_control}"
            run_command(f"ip -n {hub} route add {route}")

    def create_namespace(self, name: str) -> str:
        namespace = qualify_name(name)
        run_command("ip netns add", namespace)
        self.cleanup.callback(run_command, "ip netns delete", namespace)
        run_command(f"ip netns exec {namespace} sysctl -q net.ipv4.ip_forward=1")
        return namespace

    def get_host(self, name: str) -> str:
        return f"{self.subnets[name]}.0.2"


def limit_link(name: str, bytes_per_second: float, undo: ExitStack) -> None:
    command = f"tc -n {qualify_name(name)}-router qdisc"
    shape = f"tbf rate {bytes_per_second:.0f}bps burst 32kb latency {LINK_QUEUE}"
    for device in name, "uplink":
        run_command(f"{command} add dev {device} root {shape}")
        # Deleting the qdisc would drop its queue.
        unlimited = "tbf rate 30gbit burst 16mb limit 64mb"
        undo.callback(run_command, f"{command} change dev {device} root {unlimited}")


def delay_link(name: str, delay_seconds: float, undo: ExitStack, cleanup: ExitStack) -> None:
    """Delays the packets to a node. The delay line runs until `cleanup`, so that it drops none."""
    router, script = f"{qualify_name(name)}-router", Path(__file__).with_name("delay_line.py")
    run_command(f"ip -n {router} tuntap add delay mode tun")
    run_command(f"ip netns exec {router} sysctl -q net.ipv4.conf.delay.rp_filter=2")
    words = ["ip", "netns", "exec", router, sys.executable, script, "delay", delay_seconds]
    process = cleanup.enter_context(subprocess.Popen([*map(str, words)], stdout=subprocess.PIPE))
    cleanup.callback(process.kill)
    if not (process.stdout and process.stdout.readline()):
        raise RuntimeError(f"the delay line has exit_code={process.wait()}")
    commands = """link set delay up txqueuelen 10000
        address add 10.0.0.1/32 dev delay
        route add default dev delay table 1
        rule add iif uplink table 1"""
    run_command(f"ip -n {router} -batch -", input_text=commands)
    undo.callback(run_command, f"ip -n {router} rule delete iif uplink table 1")


def get_cgroup(name: str, controller: str = "cpu") -> Path:
    """Returns the node's cgroup. In version 1, each `controller` has one, below this process's."""
    if IS_CGROUP_V2:
        return CGROUP_ROOT / qualify_name(name)
    rows = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    own_path = next(path for _, names, path in rows if controller in names.split(","))
    return CGROUP_ROOT / controller / own_path.lstrip("/") / qualify_name(name)


def list_cgroups(name: str) -> set[Path]:
    controllers = ["cpu", "memory", "blkio"] if name.startswith("page-") else ["cpu"]
    return {get_cgroup(name, controller) for controller in controllers}


def create_cgroups(name: str, cleanup: ExitStack) -> None:
    for cgroup in list_cgroups(name):
        cgroup.mkdir()
        cleanup.callback(cgroup.rmdir)
    # A cgroup's weight replaces the inherited nice value, each step of which is a factor of 1.25.
    file_name, default_weight = ("cpu.weight", 100) if IS_CGROUP_V2 else ("cpu.shares", 1024)
    (get_cgroup(name) / file_name).write_text(f"{default_weight * 1.25 ** -os.nice(0):.0f}")


def limit_cpu(name: str, cores: float, undo: ExitStack) -> None:
    cgroup = get_cgroup(name)
    period_us = max(MIN_CPU_PERIOD_US, int(MIN_CPU_QUOTA_US / cores))
    if IS_CGROUP_V2:
        (cgroup / "cpu.max").write_text(f"{cores * period_us:.0f} {period_us}")
        undo.callback((cgroup / "cpu.max").write_text, "max")
    else:
        (cgroup / "cpu.cfs_period_us").write_text(str(period_us))
        (cgroup / "cpu.cfs_quota_us").write_text(f"{cores * period_us:.0f}")
        undo.callback((cgroup / "cpu.cfs_quota_us").write_text, "-1")


def limit_memory(name: str, size_bytes: int) -> None:
    """Limits a page node's memory, which includes the kernel's cache of its files."""
    file_name = "memory.max" if IS_CGROUP_V2 else "memory.limit_in_bytes"
    (get_cgroup(name, "memory") / file_name).write_text(str(size_bytes))


def find_disk(directory: Path) -> str:
    """Returns `MAJOR:MINOR` of the whole disk that holds `directory`."""
    number = directory.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    if not device.exists():
        raise RuntimeError(f"directory={directory} is not on a block device: set TMPDIR")
    disk = device.parent if (device / "partition").exists() else device
    return (disk / "dev").read_text().strip()


def limit_disk_reads(name: str, directory: Path, unit: str, rate: float, undo: ExitStack) -> None:
    """Limits a page node's reads of the disk of `directory`. `unit` is `iops` or `bps`."""
    disk = find_disk(directory)
    cgroup = get_cgroup(name, "blkio")
    if IS_CGROUP_V2:
        (cgroup / "io.max").write_text(f"{disk} r{unit}={rate:.0f}")
        undo.callback((cgroup / "io.max").write_text, f"{disk} r{unit}=max")
    else:
        path = cgroup / f"blkio.throttle.read_{unit}_device"
        path.write_text(f"{disk} {rate:.0f}")
        undo.callback(path.write_text, f"{disk} 0")
