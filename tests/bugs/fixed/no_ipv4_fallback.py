"""redis/redis 6358: a host has an IPv6 and an IPv4 address, and IPv6 packets are dropped. Nodes must use IPv4."""

import socket

from cluster import Cluster, wait_until
from support import exit_with_result, replace_file, run_shell

with Cluster("--hosts", "db1", "--listen", "127.0.0.1", "--no-tls", "--replicas", 1) as nodes:
    replace_file("/etc/hosts", nodes.directory, "127.0.0.1 localhost\n::1 db1\n127.0.0.1 db1\n")
    run_shell("""tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 1mbit &&
        tc qdisc add dev lo parent 1:1 pfifo limit 0 &&
        tc filter add dev lo parent 1: protocol ipv6 u32 match u32 0 0 flowid 1:1""")
    for name in nodes.nodes:
        nodes.start_node(name, "--create")

    # The script's own requests must not wait for IPv6.
    nodes.nodes["primary"]["admin_address"] = f"127.0.0.1:{nodes.ports['primary'] + 1}"

    def is_ready():
        return nodes.get_admin("primary", "/ready", 5)

    passed = wait_until(is_ready, 30) is not None
    # Python falls back to IPv4.
    socket.create_connection(("db1", nodes.ports["primary"]), timeout=1).close()
    run_shell("tc qdisc del dev lo root")
    is_ready_when_refused = wait_until(is_ready, 20) is not None
exit_with_result(
    passed,
    f"ready while IPv6 is dropped={passed}; ready once IPv6 is refused instead={is_ready_when_refused}",
)
