"""After a replica's links to all log nodes were slow or cut, it stays on the only one that is still slow.

It depends on the order of the trials, so there are up to six rounds.
With --control, only the link to the replica's source is slow.
"""

import os
import subprocess
import sys
import time

from cluster import Cluster
from log_support import create_page_commit

OPTIONS = ["--no-tls", "--replicas", 1, "--shards", 1, "--cache-size", "64MiB"]
SLOW_RATE, FAST_RATE = "400kbit", "1gbit"


def get_source(nodes):
    lines = [line for line in nodes.search_logs("subscribed") if line.startswith("replica-0")]
    return lines[-1].split('"')[1]


def run_tc(nodes, command, options):
    device = f"veth{list(nodes.nodes).index('replica-0')}"
    subprocess.run(["tc", *command.split(), "dev", device, *options.split()], check=True)


def set_rates(nodes, names, rate):
    """Limits what replica-0 receives from each log node of `names`."""
    for name in names:
        class_id = f"1:{nodes.logs.index(name) + 1}"
        run_tc(nodes, "class replace", f"parent 1: classid {class_id} htb rate {rate} quantum 1500")


def run_round(nodes, connection):
    """Returns the seconds that a LATEST read takes once two links are fast."""
    set_rates(nodes, nodes.logs, FAST_RATE)
    time.sleep(6)
    source, is_control = get_source(nodes), "--control" in sys.argv
    set_rates(nodes, [source] if is_control else nodes.logs, SLOW_RATE)
    links = [] if is_control else [(source, "replica-0")]
    nodes.network.cut_links(links)
    for _ in range(100):
        reply = connection.call(*create_page_commit(0, 5))
        assert isinstance(reply, int), f"{reply=}"
    time.sleep(8)
    nodes.network.restore_links(links)
    set_rates(nodes, set(nodes.logs) - {get_source(nodes)}, FAST_RATE)
    restored_at = time.monotonic()
    nodes.connect("replica-0", 100).call("PAGE.READ", "TIMEOUT", 60000, 0, 0, 0)
    return round(time.monotonic() - restored_at, 1)


os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with Cluster(*OPTIONS, has_network=True) as nodes:
    connection, durations = nodes.create().connect("primary", 60), []
    run_tc(nodes, "qdisc add", "root handle 1: htb")
    set_rates(nodes, nodes.logs, FAST_RATE)
    for number, name in enumerate(nodes.logs, 1):
        run_tc(nodes, "qdisc add", f"parent 1:{number} bfifo limit 30000")
        selector = f"u32 match ip src {nodes.network.hosts[name]}"
        run_tc(nodes, "filter add", f"parent 1: protocol ip {selector} flowid 1:{number}")
    while len(durations) < 6 and max(durations, default=0) < 15:
        durations.append(run_round(nodes, connection))
print(f"expected: each read takes under 15 s; actual: {durations=}")
sys.exit(max(durations) >= 15)
