"""`finish` must close an admin connection that has presented only the old token (security.md: Rotating credentials).

The client sends the header of each POST before `finish`, and its body 5 s after. With --control, it sends both after.
"""

import contextlib
import json
import sys
import time

import service_port_support as port
import support
from cluster import Cluster

BODIES = {
    "/explain": {"page": 7, "lsn": None},
    "/hot-pages": {"limit": 1000, "is_reused_only": False},
    "/command": {"command": "wipe-cache"},
    "/isolation": False,
    "/finalize": 1,
}


def send_header(path):
    client = port.connect_port(nodes, nodes.nodes["replica-0"]["admin_address"])
    lines = [
        f"POST {path} HTTP/1.1",
        "Host: node",
        f"Authorization: Bearer {old_token}",
        "Content-Type: application/json",
    ]
    client.sendall(
        versions
        + "\r\n".join([*lines, f"Content-Length: {len(json.dumps(BODIES[path]))}", "", ""]).encode()
    )
    return client


with Cluster("--replicas", 1, "--shards", 1, "--secure", "--cache-size", "64MiB").create() as nodes:
    old_token, versions = nodes.token, port.read_versions(nodes, "log-0")
    for step in ("prepare", "switch"):
        nodes.check_command("credentials", "--rotate", step)
        time.sleep(2.5)
    nodes.load_file()
    clients = {} if "--control" in sys.argv else {path: send_header(path) for path in BODIES}
    nodes.check_command("credentials", "--rotate", "finish")
    time.sleep(5)
    nodes.connect("primary").check_call("TXN.COMMIT", "after-finish", "ADD", 7, 0, 1)
    nodes.connect("replica-0").check_call("PAGE.READ", 7, 0, 8)
    served_paths = []
    for path, body in BODIES.items():
        with contextlib.suppress(OSError):
            client = clients.get(path) or send_header(path)
            client.sendall(json.dumps(body).encode())
            reply = client.makefile("rb").read()[port.VERSIONS_BYTES :]
            print(path, reply[:15], reply.partition(b"\r\n\r\n")[2][:200])
            served_paths += [path] * reply.startswith(b"HTTP/1.1 200")
support.exit_with_result(not served_paths, f"{served_paths=}")
