"""A large commit must not stall an embedded reader for 3 s while a log node's read-only share is nearly full.

The other read-only connections are idle. With --control, there are none.
"""
# cores: 4

import contextlib
import resource
import sys
import threading
import time

import embedded_support as embedded
import service_port_support as port
import support
from cluster import Cluster

IDLE_COUNT = 0 if "--control" in sys.argv else 800
PAGE_COUNT, MAX_QUERY_SECONDS = 7000, 3


def send_keepalives(clients):
    frame = port.encode_http2_frame(port.WINDOW_UPDATE, 0, 0, (1).to_bytes(4, "big"))
    while True:
        for client in list(clients):
            with contextlib.suppress(OSError):
                client.sendall(frame)
        time.sleep(0.5)


def encode_status_request():
    block = port.encode_header_block("/porthold.Log/Call", port.read_token(nodes, "read-only"))
    parts = [port.read_versions(nodes, "log-0"), port.encode_http2_preface(1 << 30)]
    parts.append(port.encode_http2_frame(port.HEADERS, port.END_HEADERS, 1, block))
    parts.append(port.encode_message(1, port.encode_log_fragment(nodes, {2: 1})))
    return b"".join(parts)


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
options = ["--replicas", 0, "--shards", 1, "--secure", "--no-tls", "--cache-size", "64MiB"]
with Cluster(*options).create() as nodes:
    embedded.create_table(nodes)
    primary = nodes.connect("primary", 60)
    readers = embedded.start_readers(embedded.create_read_only_file(nodes), 2, "&consistency=latest")
    request, clients = encode_status_request(), []
    threading.Thread(target=send_keepalives, args=[clients], daemon=True).start()
    for name in nodes.logs * IDLE_COUNT:
        with contextlib.suppress(OSError):
            client = port.connect_port(nodes, nodes.nodes[name]["address"])
            client.sendall(request)
            clients.append(client)
    time.sleep(1)
    embedded.send_line(readers)
    embedded.commit_pages(primary, PAGE_COUNT)
    time.sleep(5)
    success_count, errors, max_seconds = embedded.stop_readers(readers)
is_stalled = bool(errors) or max_seconds > MAX_QUERY_SECONDS
support.exit_with_result(not is_stalled, f"{is_stalled=} {success_count=} {max_seconds=} {errors[:1]}")
