"""Clients with no token must not take a node past its memory rule, which includes its sockets' queues.

8,000 connections, which are replaced continuously, each pipeline valid requests and read no reply. Then 16,000 do so
to a log node, with the read-only token. With --control, each connection sends one request.
"""
# cores: 4

import collections
import contextlib
import sys

import flood_support as flood
import service_port_support as port
import support
from cluster import Cluster, encode_command

IS_CONTROL = "--control" in sys.argv


def encode_requests(name, token):
    if name in nodes.computes:
        return encode_command(["ECHO", b"x" * 15000]) * (1 if IS_CONTROL else 12)
    block = port.encode_header_block("/porthold.Clock/ReadClock", token)
    parts = [port.read_versions(nodes, name), port.encode_http2_preface(1 << 30)]
    for stream_id in range(1, 2 if IS_CONTROL else 2800, 2):
        parts.append(port.encode_http2_frame(port.HEADERS, port.END_HEADERS, stream_id, block))
        parts.append(port.encode_message(stream_id, b"", port.END_STREAM))
    return b"".join(parts)


def send_requests(endpoint, requests, connection_count):
    clients = collections.deque(maxlen=connection_count)
    while True:
        with contextlib.suppress(OSError):
            clients.append(flood.connect_client(endpoint, 100_000))
            clients[-1].send(requests)


with Cluster(*flood.CLUSTER_OPTIONS, "--no-tls").create() as nodes:
    results = []
    for name, token, count in (
        ("replica-0", None, 8000),
        ("log-0", port.read_token(nodes, "read-only"), 16000),
    ):
        arguments = (nodes.endpoints[name], encode_requests(name, token), count // 2)
        with flood.run_senders(send_requests, [arguments] * 2):
            process_bytes, socket_bytes = flood.measure_peak_memory(nodes, name, 12)
        rule_bytes = flood.compute_memory_rule(nodes.nodes[name]["role"], bool(token))
        print(f"{name=} {process_bytes=} {socket_bytes=} {rule_bytes=}")
        is_running = nodes.processes[name].poll() is None
        results.append((is_running, round((process_bytes + socket_bytes) / rule_bytes, 2)))
has_passed = all(is_running and fraction < 1 for is_running, fraction in results)
support.exit_with_result(has_passed, f"is_running and the fraction of the rule: {results}")
