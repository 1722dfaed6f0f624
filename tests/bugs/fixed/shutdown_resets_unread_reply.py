"""After `SIGTERM`, a reply in the kernel's send queue must survive the client's next request."""

import contextlib
import socket
import subprocess
import sys

import cluster

with cluster.Cluster("--replicas", 0) as nodes, socket.socket() as client:
    nodes.create()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    client.settimeout(30)
    client.connect(nodes.endpoints["primary"][:2])
    slices = [value for page in range(8) for value in (page, 0, cluster.PAGE_SIZE)]
    client.sendall(cluster.encode_command(["PAGE.READ", "TIMEOUT", 20000, *slices]))
    assert (reply := client.recv(1)) == b"*"
    nodes.processes["primary"].terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        nodes.processes["primary"].wait(0.4)
    with contextlib.suppress(ConnectionError):
        client.sendall(b"PING\r\n")
        while chunk := client.recv(1 << 16):
            reply += chunk
expected, actual = 8 * cluster.PAGE_SIZE, reply.count(0)
print(f"expected {expected} bytes of pages; actual {actual}")
sys.exit(actual != expected)
