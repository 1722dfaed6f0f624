"""etcd-io/etcd 9594: the first name server is silent, so each lookup succeeds on the second after 2 s."""

import collections
import signal
import socket
import struct
import threading
import time

from cluster import Cluster, wait_until
from support import exit_with_result, replace_file

HOST = "db.porthold.test"


def serve_dns(server: socket.socket) -> None:
    """Answer every A query with 127.0.0.1, and every other query with no record."""
    while True:
        query, client = server.recvfrom(512)
        question = query[12 : query.index(b"\0", 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        answer = struct.pack(">HHHIH4B", 0xC00C, 1, 1, 0, 4, 127, 0, 0, 1) if is_ipv4 else b""
        server.sendto(
            query[:2] + struct.pack(">5H", 0x8180, 1, is_ipv4, 0, 0) + question + answer, client
        )


silent_server, working_server = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
silent_server.bind(("127.0.0.52", 53))
working_server.bind(("127.0.0.53", 53))
threading.Thread(target=serve_dns, args=(working_server,), daemon=True).start()
with Cluster("--hosts", HOST, "--listen", "127.0.0.1", "--no-tls", "--replicas", 1) as nodes:
    resolver_file = replace_file("/etc/resolv.conf", nodes.directory, "nameserver 127.0.0.53\n")
    for name in nodes.nodes:
        nodes.start_node(name, "--create")
    assert wait_until(nodes.is_running, 20), "the cluster did not start with a working resolver"
    resolver_file.write_text("options timeout:2\nnameserver 127.0.0.52\nnameserver 127.0.0.53\n")
    start_time = time.monotonic()
    socket.getaddrinfo(HOST, 7400)
    lookup_s = time.monotonic() - start_time
    names = ["replica-0", "log-1"]
    for name in names:
        nodes.kill_node(name, signal.SIGTERM)
        nodes.start_node(name)
        # The script's own requests must not wait for a lookup.
        node = nodes.nodes[name]
        node["admin_address"] = node["admin_address"].replace(HOST, "127.0.0.1")

    def list_ready():
        return [name for name in names if nodes.get_admin(name, "/ready", 5)]

    def are_ready():
        return list_ready() == names

    has_rejoined = wait_until(are_ready, 40) is not None
    ready_names = list_ready()
    states = collections.Counter(nodes.get_states().values())
    resolver_file.write_text("nameserver 127.0.0.53\n")
    has_recovered = wait_until(are_ready, 20) is not None
exit_with_result(
    has_rejoined,
    f"lookup={lookup_s:.1f}s: of the restarted nodes {ready_names=}, `status` shows {dict(states)}; "
    f"ready once lookups are fast: {has_recovered}",
)
