"""A recovering log node counts one peer as both, and acknowledged commits are lost with one lost disk.

The log nodes have host names and one port. log-2 is cut off during ten payments. Then log-0 loses its disk and log-1 goes
down. While log-0 rebuilds, the name of log-1 resolves to the host of log-2. The name is then corrected, log-1 returns
with its intact disk, and every node is restarted. The computes and page nodes are paused during the rebuild, unless
--running-observers is given. With --control, the name resolves to an unused address instead.

The script runs itself in private mount and network namespaces, where /etc/hosts is a temporary file.
"""

import os
import re
import shutil
import signal
import subprocess
import sys
import time

if "--in-namespace" not in sys.argv:
    os.execvp(
        "unshare", ["unshare", "--mount", "--net", sys.executable, *sys.argv, "--in-namespace"]
    )
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
from cluster import Cluster, wait_until  # noqa: E402
from upgrade_support import read_balance, require  # noqa: E402

is_control = "--control" in sys.argv

with Cluster("--replicas", 1) as cluster:
    port, hosts_file = cluster.ports["log-0"], f"{cluster.directory}/hosts"
    ip_addresses = {"log-0": "127.0.1.1", "log-1": "127.0.1.2", "log-2": "127.0.1.3"}

    def write_addresses():
        """Writes `ip_addresses` to the hosts file and to each `listen_address`. The advertised names never change."""
        with open(hosts_file, "w") as file:
            file.write(
                "127.0.0.1 localhost\n"
                + "".join(f"{ip} {name}.test\n" for name, ip in ip_addresses.items())
            )
        header, *tables = cluster.full_text.split("[[node]]")
        for index, name in enumerate(cluster.nodes):
            if name in ip_addresses:
                table = re.sub(
                    r"(?m)^address = .*$", f'address = "{name}.test:{port}"', tables[index]
                ).split("[node.process]")[0]
                tables[index] = (
                    f'{table}\n[node.process]\nlisten_address = "{ip_addresses[name]}:{port}"\n'
                )
        with open(cluster.file, "w") as file:
            file.write("[[node]]".join([header, *tables]))

    def contains_payment(name):
        paths = [
            entry.path
            for entry in os.scandir(f"{cluster.directory}/{name}/data")
            if entry.name.endswith(".segment")
        ]
        return any(b"payment-9" in open(path, "rb").read(1 << 20) for path in paths)

    write_addresses()
    require(
        subprocess.run(["mount", "--bind", hosts_file, "/etc/hosts"]).returncode == 0,
        "cannot mount the hosts file",
    )
    cluster.create()
    connection = cluster.connect("primary")
    require(
        isinstance(
            connection.call("TXN.COMMIT", "opening", "TIMEOUT", 10000, "ADD", 7, 0, 100), int
        ),
        "no first commit",
    )
    time.sleep(0.5)
    rule = f"ip daddr {ip_addresses['log-2']} tcp dport {port} reject with tcp reset"
    subprocess.run(
        [
            "nft",
            f"add table ip cut; add chain ip cut input {{ type filter hook input priority 0; }}; add rule ip cut input {rule}",
        ],
        check=True,
    )
    time.sleep(2)
    for index in range(10):
        acknowledged_lsn = connection.call(
            "TXN.COMMIT",
            f"payment-{index}",
            "TIMEOUT",
            10000,
            "ADD",
            7,
            0,
            100,
            "WRITE",
            7,
            8,
            f"payment-{index}",
        )
        require(isinstance(acknowledged_lsn, int), acknowledged_lsn)

    if "--running-observers" not in sys.argv:
        for name in cluster.computes + cluster.pages:
            cluster.signal_node(name, signal.SIGSTOP)
    cluster.kill_node("log-0")
    cluster.kill_node("log-1")
    shutil.rmtree(f"{cluster.directory}/log-0")
    require(
        contains_payment("log-1") and not contains_payment("log-2"),
        "the payments are not on log-1 alone",
    )
    ip_addresses["log-1"] = "127.0.1.4" if is_control else ip_addresses["log-2"]
    write_addresses()
    subprocess.run(["nft", "delete table ip cut"], check=True)
    cluster.start_node("log-0")
    has_recovered = wait_until(lambda: len(cluster.search_logs("has recovered")) > 3, 6) is not None
    print(f"log-0 recovered while log-1 was down: {has_recovered}")
    time.sleep(3)

    ip_addresses["log-1"] = "127.0.1.2"
    write_addresses()
    cluster.start_node("log-1")
    wait_until(lambda: all(cluster.get_admin(name, "/ready") for name in cluster.logs), 6)
    log_lsns = [int(cluster.get_metrics(name).get("lsn", -1)) for name in cluster.logs]
    for name in cluster.nodes:
        cluster.kill_node(name)
    for name in cluster.nodes:
        cluster.start_node(name)
    balance = read_balance(cluster, "primary", 7)
    print("\n".join(cluster.search_logs("recovery.*lost committed records")[-1:]))
    print(
        f"expected balance=1100 (acknowledged at lsn={acknowledged_lsn}), actual: {str(balance)[:38]!r}, log_lsns={log_lsns} after log-1 returned"
    )
    sys.exit(0 if balance == 1100 else 1)
