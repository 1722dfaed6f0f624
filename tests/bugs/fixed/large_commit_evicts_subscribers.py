"""A log node that serves 600 idle read-only subscribers (resources.md) must keep them behind a large commit.

They read nothing until the node has filled their sockets. With --control, the commit has one page.
"""

import contextlib
import resource
import sys
import threading
import time

import embedded_support
import service_port_support as port
import support
from cluster import Cluster, wait_until

SUBSCRIBE, SUBSCRIBER_COUNT = 2, 600


def send_keepalives(clients):
    """The node closes a connection that is silent for seconds."""
    frame = port.encode_http2_frame(port.WINDOW_UPDATE, 0, 0, (1).to_bytes(4, "big"))
    while True:
        for client in list(clients):
            with contextlib.suppress(OSError):
                client.sendall(frame)
        time.sleep(0.2)


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Cluster("--replicas", 0, "--shards", 1, "--secure", "--no-tls", "--cache-size", "64MiB").create() as nodes:
    primary = nodes.connect("primary", 60)
    first_lsn = primary.check_call("TXN.COMMIT", "first", "TIMEOUT", 60_000, "ADD", 0, 0, 1)
    leader = nodes.find_log_leader()
    block = port.encode_header_block("/porthold.Log/Call", port.read_token(nodes, "read-only"))
    request = port.read_versions(nodes, leader) + port.encode_http2_preface(1 << 30)
    request += port.encode_http2_frame(port.HEADERS, port.END_HEADERS, 1, block)
    request += port.encode_message(1, port.encode_log_fragment(nodes, {5: SUBSCRIBE, 2: first_lsn}))
    clients = []
    threading.Thread(target=send_keepalives, args=[clients], daemon=True).start()
    for _ in range(SUBSCRIBER_COUNT):
        client = port.connect_port(nodes, nodes.nodes[leader]["address"])
        client.sendall(request)
        replies = client.makefile("rb")
        replies.read(port.VERSIONS_BYTES)
        assert port.read_call_data(replies), "the subscription was refused"
        clients.append(client)
    embedded_support.commit_pages(primary, 1 if "--control" in sys.argv else 512)
    wait_until(lambda: nodes.get_metrics(leader)["port_memory_evictions_total"] > 0, 5)
    metrics = nodes.get_metrics(leader)
names = ("port_memory_evictions_total", "port_client_connections", "port_client_memory_bytes")
eviction_count, client_count, memory_bytes = (metrics[name] for name in names)
support.exit_with_result(
    eviction_count == 0 and client_count >= SUBSCRIBER_COUNT, f"{eviction_count=} {client_count=} {memory_bytes=}"
)
