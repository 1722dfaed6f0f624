"""The unread replies of read-only clients that have closed their side must stay within the port's limits.

6,000 clients each request 96 KiB, shut down their writes and read nothing. Before that, one such client of each port
reads late, and must get its whole reply. With --control, only 50 connect.
"""

import contextlib
import resource
import socket
import sys
import time

import flood_support as flood
import service_port_support as port
import support
from cluster import PAGE_SIZE, Cluster, encode_command, wait_until

PAGE_COUNT = 12
# Twice the limit of docs/reference/limits.md, since `ss` does not see every socket at one instant.
MAX_SOCKET_BYTES = 256 << 20


def send_and_shut_down(key, request):
    client = port.connect_port(nodes, nodes.nodes["primary"][key])
    client.sendall(request)
    client.shutdown(socket.SHUT_WR)
    return client


def read_late(key, request):
    with send_and_shut_down(key, request) as client:
        time.sleep(0.5)
        return client.makefile("rb").read()


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Cluster(*flood.CLUSTER_OPTIONS, "--no-tls").create() as nodes:
    token = port.read_token(nodes, "read-only")
    read = ["PAGE.READ", "MIN", 0, "TIMEOUT", 60_000, *[7, 0, PAGE_SIZE] * PAGE_COUNT]
    request = encode_command(["AUTH", token]) + encode_command(read)
    assert read_late("address", request).count(bytes(PAGE_SIZE)) == PAGE_COUNT
    scrape = f"GET /metrics HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\r\n"
    headers, body = read_late("admin_address", scrape.encode()).split(b"\r\n\r\n", 1)
    assert f"content-length: {len(body)}".encode() in headers.lower(), headers
    is_closed = wait_until(lambda: nodes.get_metrics("primary")["port_connections"] == 0, 20)
    assert is_closed is not None, "the node has kept a connection whose reply was delivered"
    clients = []
    for _ in range(50 if "--control" in sys.argv else 6000):
        with contextlib.suppress(OSError):
            clients.append(send_and_shut_down("address", request))
    time.sleep(2)
    _, socket_bytes = flood.measure_memory(nodes, "primary")
support.exit_with_result(socket_bytes < MAX_SOCKET_BYTES, f"{socket_bytes=}")
