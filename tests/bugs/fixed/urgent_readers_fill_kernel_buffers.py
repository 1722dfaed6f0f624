"""Stuck clients with the read-only token must not take a log node past its 500 MB (resources.md).

900 subscribers each read 2 MiB and then stop. Their first byte selects the urgent class.
A container's limit counts the send buffers of their sockets. With --control, the subscribers use the standard class.
"""

import contextlib
import os
import re
import socket
import subprocess
import sys
import uuid

import service_port_support as port
import support
from cluster import PAGE_SIZE, Cluster

SUBSCRIBE = int(
    re.search(
        r"SUBSCRIBE = (\d+)",
        open(os.environ["PORTHOLD_SOURCE"] + "/crates/porthold-protocol/proto/log.proto").read(),
    )[1]
)
with Cluster(
    "--replicas",
    0,
    "--shards",
    1,
    "--secure",
    "--no-tls",
    "--cache-size",
    "64MiB",
    has_network=True,
).create() as nodes:
    primary = nodes.connect("primary")
    first_lsn = primary.check_call("TXN.COMMIT", "first", "ADD", 0, 0, 1)
    for page in range(1200):
        primary.check_call(
            "TXN.COMMIT",
            uuid.uuid4().hex,
            "TIMEOUT",
            60000,
            "WRITE",
            page,
            0,
            os.urandom(PAGE_SIZE),
        )
    leader = nodes.find_log_leader()
    block = port.encode_header_block("/porthold.Log/Call", port.read_token(nodes, "read-only"))
    request = (
        port.read_versions(nodes, leader)
        + b"\1" * ("--control" not in sys.argv)
        + port.encode_http2_preface(1 << 30)
    )
    request += port.encode_http2_frame(port.HEADERS, port.END_HEADERS, 1, block)
    request += port.encode_message(1, port.encode_log_fragment(nodes, {5: SUBSCRIBE, 2: first_lsn}))
    clients = []
    for _ in range(900):
        clients.append(client := socket.socket())
        client.settimeout(5)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        client.connect(nodes.endpoints[leader][:2])
        client.sendall(request)
        with contextlib.suppress(OSError):
            client.makefile("rb").read(2 << 20)
    text = subprocess.check_output([*nodes.prefixes[leader], "ss", "-tmn"], text=True)
    queued_mb = sum(map(int, re.findall(r"skmem:\(.*?,w(\d+)", text))) // 10**6
    resident_mb = (nodes.get_memory_mib(leader)["VmRSS"] << 20) // 10**6
    closed_count = text.count("FIN-WAIT-1")
support.exit_with_result(
    queued_mb + resident_mb < 500, f"{queued_mb=} {resident_mb=} {closed_count=}"
)
