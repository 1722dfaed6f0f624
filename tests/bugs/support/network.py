"""Gives each node a network namespace on a private bridge, so that single links can be cut or throttled.

Requires CAP_SYS_ADMIN, iproute2 and util-linux. The bridge has no route to any other network.
"""

import collections
import ctypes
import os
import subprocess
import threading

CLONE_NEWNET = 0x40000000
UNASSIGNED_MAC_ADDRESS = "02:00:00:00:ff:ff"


def get_host(index):
    return f"10.77.0.{index + 2}"


def get_mac_address(host):
    return f"02:00:00:00:00:{int(host.rsplit('.', 1)[1]):02x}"


def run_ip_commands(commands, prefix=()):
    subprocess.run(
        [*prefix, "ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True
    )


class Network:
    """Create it before any thread: it moves the calling thread into the bridge's namespace for good."""

    def __init__(self, hosts):
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(
                ctypes.get_errno(), f"unshare(CLONE_NEWNET): {os.strerror(ctypes.get_errno())}"
            )
        run_ip_commands(
            [
                "link set lo up",
                "link add name bridge0 address 02:00:00:00:00:01 type bridge",
                "address add 10.77.0.1/24 dev bridge0",
                "link set bridge0 up",
            ]
        )
        self.hosts, self.prefixes, self.holders = hosts, {}, []
        self.cut_counts, self.lock = collections.Counter(), threading.Lock()
        for index, (name, host) in enumerate(hosts.items()):
            # The holder keeps the namespace across restarts of its node.
            holder = subprocess.Popen(
                ["unshare", "--net", "sh", "-c", "echo; exec cat"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            self.holders.append(holder)
            holder.stdout.readline()
            self.prefixes[name] = ["nsenter", "--target", str(holder.pid), "--net"]
            run_ip_commands(
                [
                    f"link add name veth{index} type veth peer name eth0 address {get_mac_address(host)} netns {holder.pid}",
                    f"link set veth{index} master bridge0 up",
                ]
            )
            run_ip_commands(
                ["link set lo up", f"address add {host}/24 dev eth0", "link set eth0 up"],
                self.prefixes[name],
            )

    def change_cut_count(self, links, delta):
        with self.lock:
            commands = collections.defaultdict(list)
            for source, destination in links:
                self.cut_counts[source, destination] += delta
                host = self.hosts[destination]
                address = (
                    UNASSIGNED_MAC_ADDRESS
                    if self.cut_counts[source, destination]
                    else get_mac_address(host)
                )
                commands[source].append(
                    f"neighbour replace {host} lladdr {address} dev eth0 nud permanent"
                )
            for source, lines in commands.items():
                run_ip_commands(lines, self.prefixes[source])

    def cut_links(self, links):
        """Silently drops the packets of each (source, destination) pair, in that direction only."""
        self.change_cut_count(links, 1)

    def restore_links(self, links):
        self.change_cut_count(links, -1)

    def set_egress_rate(self, name, kilobits_per_second):
        """Limits what `name` sends. None removes the limit."""
        arguments = (
            ["del", "dev", "eth0", "root"]
            if kilobits_per_second is None
            else [
                "replace",
                "dev",
                "eth0",
                "root",
                "tbf",
                "rate",
                f"{kilobits_per_second}kbit",
                "burst",
                "64kb",
                "latency",
                "200ms",
            ]
        )
        subprocess.run([*self.prefixes[name], "tc", "qdisc", *arguments], check=True)

    def destroy(self):
        for holder in self.holders:
            holder.kill()
            holder.wait()
