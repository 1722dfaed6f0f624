"""No method of a port between nodes lets a client without the read-write token stop a node or its commits.

For each method, with no token and with the read-only one, 90 connections to each node send valid requests
and read no reply. No node's resident memory may ever exceed that of docs/reference/resources.md, by the kernel's
record of its peak, and 99% of another client's commits must succeed. The methods are read from the source, so a
new one fails until it has a case. CASE_PATTERN in the environment selects methods.
"""
# cores: 8

import contextlib
import itertools
import json
import multiprocessing
import os
import re
import struct
import time
import uuid
from pathlib import Path
from typing import NamedTuple

import service_port_support as port
import support
from cluster import PAGE_SIZE, Cluster, wait_until

CONNECTION_COUNT = 90
# The calls of each gRPC connection. Few stay within the port's limits, and many exceed them at once.
CALL_COUNTS = (1, 8, 1000)
HOLD_SECONDS = 0.5
URGENT_MARKER = b"\1"
COMMIT_COUNT, PAGE_COUNT, LARGE_COMMIT_PAGE_COUNT = 100_000, 1 << 20, 1200
CACHE_MIB, LOG_MEMORY_MIB = 16, 96
MEMORY_LIMITS = {
    "log": 500_000_000,
    "page": 400_000_000,
    "primary": (CACHE_MIB + LOG_MEMORY_MIB + 128 << 20) + 210_000_000,
    "replica": (CACHE_MIB + LOG_MEMORY_MIB + 128 << 20) + 210_000_000,
}
SOURCE = Path(os.environ["PORTHOLD_SOURCE"], "crates")


class Case(NamedTuple):
    method: str
    variant: str
    addresses: list
    # Returns what connection `index` sends with `token`.
    encode_requests: object
    # Returns whether a connection that has sent one request is served.
    read_outcome: object
    is_allowed: bool


def list_enum_values(path, name):
    body = re.search(rf"enum {name} {{(.*?)\n}}", (SOURCE / path).read_text(), re.DOTALL)[1]
    return {key: int(value) for key, value in re.findall(r"(\w+) = (\d+)[;,]\n?", body)}


LOG_METHODS = list_enum_values("porthold-protocol/proto/log.proto", "LogMethod")
FRAMED_SERVICES = list_enum_values("porthold-net/src/framed.rs", "FramedServiceId")


def list_methods():
    methods = {*LOG_METHODS, *FRAMED_SERVICES}
    for path in SOURCE.glob("porthold-protocol/proto/*.proto"):
        for service, body in re.findall(r"service (\w+) {(.*?)\n}", path.read_text(), re.DOTALL):
            methods |= {f"/porthold.{service}/{name}" for name in re.findall(r"rpc (\w+)", body)}
    routes = (SOURCE / "porthold/src/node/admin_server.rs").read_text()
    return methods | set(re.findall(r'\.route\(\s*"(\S+)"', routes))


def list_addresses(names, key="address"):
    return [nodes.nodes[name][key] for name in names]


def create_grpc_case(method, variant, names, path, message, is_allowed, headers=(), repeat_count=1):
    def encode_requests(token, index):
        # Replies stop at HTTP/2's window on half of the connections, and at the socket on the others.
        preface = port.encode_http2_preface(port.LARGE_WINDOW_BYTES * (1 - index % 2))
        # The others ask for the worker that serves appends.
        requests = [versions, URGENT_MARKER * (index % 2), preface]
        block = port.encode_header_block(path, token, headers)
        is_unary = path != "/porthold.Log/Call"
        for stream_id in range(1, 2 * CALL_COUNTS[index % len(CALL_COUNTS)], 2):
            requests.append(port.encode_http2_frame(port.HEADERS, port.END_HEADERS, stream_id, block))
            frame = port.encode_message(stream_id, message, port.END_STREAM * is_unary)
            requests.append(frame * (repeat_count if stream_id < 16 else 1))
        return b"".join(requests)

    def read_outcome(replies):
        replies.read(port.VERSIONS_BYTES)
        return port.read_call_data(replies) is not None

    return Case(method, variant, list_addresses(names), encode_requests, read_outcome, is_allowed)


def create_log_case(method, fields, is_allowed, variant="", names=None, payload_bytes=0, **options):
    message = port.encode_log_fragment(nodes, {5: LOG_METHODS[method], **fields}, payload_bytes)
    path = "/porthold.Log/Call"
    return create_grpc_case(method, variant, names or nodes.logs, path, message, is_allowed, **options)


def create_framed_case(service, variant, addresses, frames, is_allowed):
    def encode_requests(token, _):
        return versions + port.encode_framed_hello(nodes, FRAMED_SERVICES[service], token) + frames

    def read_outcome(replies):
        replies.read(port.VERSIONS_BYTES)
        return replies.read(8) == port.encode_frame(b"") and len(replies.read(8)) == 8

    return Case(service, variant, addresses, encode_requests, read_outcome, is_allowed)


def create_http_case(path, names, is_allowed, body=None):
    def encode_requests(token, _):
        text = "" if body is None else json.dumps(body).ljust(8000)
        lines = [f"{'GET' if body is None else 'POST'} {path} HTTP/1.1", "Host: node"]
        lines += ["Content-Type: application/json", f"Content-Length: {len(text)}"]
        lines += [f"Authorization: Bearer {token}"] * bool(token)
        return versions + "\r\n".join([*lines, "", text]).encode()

    def read_outcome(replies):
        replies.read(port.VERSIONS_BYTES)
        status = int(replies.readline().split()[1])
        assert status in (200, 403, 503), f"{path=} {status=} {replies.read()}"
        return status != 403

    addresses = list_addresses(names, "admin_address")
    return Case(path, "", addresses, encode_requests, read_outcome, is_allowed)


def encode_reads(need_lsn, low_lsn):
    # id, page, need_lsn, low_lsn, high_lsn, timeout in microseconds, offset, length and a commit's priority
    fields = [(n, n % 1000, need_lsn, low_lsn, need_lsn, 10_000_000, 0, 0, 0) for n in range(2000)]
    return port.encode_frame(bytes(8) + b"".join(struct.pack("<5QIHHB", *it) for it in fields)) * 4


def read_epoch_id():
    """Returns the id of the log's last epoch, from a READ_LINEAGE reply."""
    case = create_log_case("READ_LINEAGE", {2: end_lsn, 3: end_lsn}, True)
    with port.connect_port(nodes, case.addresses[0]) as client:
        client.sendall(case.encode_requests(read_only_token, 0))
        replies = client.makefile("rb")
        replies.read(port.VERSIONS_BYTES)
        # The fragment's header starts with the 16 bytes of `epochs`.
        return re.search(rb"\x12.\x0a\x10.{8}(.{8})", port.read_call_data(replies), re.DOTALL)[1]


def list_cases():
    leader = nodes.find_log_leader()
    followers = [name for name in nodes.logs if name != leader]
    interval = {3: end_lsn}
    yield create_log_case("READ_STATUS", {2: 1}, True, names=[leader], repeat_count=200)
    forward = {"porthold-forward": "0"}
    yield create_log_case("READ_STATUS", {}, True, "forwarded", followers, headers=forward)
    yield create_log_case("SUBSCRIBE", {2: first_lsn}, True, "records", repeat_count=200)
    yield create_log_case("SUBSCRIBE", {2: first_lsn, 6: 0, 7: 1}, True, "shard")
    yield create_log_case("SUBSCRIBE", {2: large_lsn}, True, "large record")
    yield create_log_case("SUBSCRIBE", {2: large_lsn, 6: 0, 7: 1}, True, "large shard record")
    yield create_log_case("SUBSCRIBE", {2: first_lsn}, True, "forwarded", followers, headers=forward)
    for method in ("EXPORT_COMMIT_IDS", "READ_CHANGED_PAGES", "READ_LINEAGE"):
        yield create_log_case(method, interval, True, repeat_count=20)
    for method in ("WRITE", "FIND_COMMIT_IDS", "READ_COMMIT_IDS", "REPORT_DURABLE_LSNS"):
        yield create_log_case(method, interval, False)
    case = create_log_case("READ_LINEAGE", interval, False, "long payload", payload_bytes=1 << 30)
    yield case._replace(method="/porthold.Log/Call")

    database = port.encode_field(1, port.get_database(nodes))
    shard = database + port.encode_field(3, 1) + port.encode_fixed_field(4, port.get_incarnation(nodes))
    listing = port.encode_field(1, end_lsn) + port.encode_fixed_field(4, read_epoch_id())
    peer_methods = ("Replicate", "GetSummary", "AnnounceStart", "FetchEntries", "FetchSnapshot")
    for name, names, message, is_allowed in [
        *((f"LogPeer/{method}", nodes.logs, database, False) for method in peer_methods),
        ("Clock/ReadClock", nodes.logs + nodes.pages, b"", True),
        ("RunTransfer/CopyRuns", nodes.pages, port.encode_field(2, shard), False),
        ("PageListing/ListPages", nodes.pages, listing + port.encode_field(5, shard), True),
    ]:
        path = f"/porthold.{name}"
        yield create_grpc_case(path, "", names, path, message, is_allowed)

    logs, pages = list_addresses(nodes.logs), list_addresses(nodes.pages)
    yield create_framed_case("PageReads", "fetches", pages, encode_reads(end_lsn, end_lsn), True)
    yield create_framed_case("PageReads", "changes", logs, encode_reads(end_lsn, first_lsn), True)
    yield create_framed_case("PageReads", "waiters", pages + logs, encode_reads(1 << 50, 0), True)
    yield create_framed_case("LogEnd", "", logs, port.encode_frame(b"\1") * 20_000, True)
    computes = list_addresses(nodes.computes, "admin_address")
    for service in ("Relay", "PeerReads", "Membership", "WriteLock"):
        yield create_framed_case(service, "", computes, port.encode_frame(b"\1") * 100, False)

    roles = [leader, nodes.pages[0], *nodes.computes]
    for path in ("/health", "/ready", "/primary", "/status", "/cluster", "/computes", "/metrics"):
        yield create_http_case(path, roles, True)
    yield create_http_case("/explain", nodes.computes, True, {"page": 7, "lsn": None})
    hot_list = {"limit": 1 << 30, "is_reused_only": False}
    yield create_http_case("/hot-pages", nodes.computes, True, hot_list)
    bodies = {"/command": {"command": "wipe-cache"}, "/isolation": False, "/finalize": 1}
    for path, body in (bodies | {"/credentials": {}, "/reload": {}}).items():
        yield create_http_case(path, roles, False, body)


def check_access(case):
    """Shows that the case's requests are valid, and that the read-only token has no more than it needs."""
    with port.connect_port(nodes, case.addresses[0]) as client:
        send_available(client, case.encode_requests(read_only_token, 0))
        client.settimeout(20)
        is_served = case.read_outcome(client.makefile("rb"))
    assert is_served == case.is_allowed, f"{case.method} {case.variant}: {is_served=}"


def send_available(client, requests):
    """Sends what the socket takes, until the node stops reading or closes the connection."""
    client.setblocking(False)
    with contextlib.suppress(OSError):
        for offset in range(0, len(requests), 16384):
            client.sendall(requests[offset : offset + 16384])


def run_case(case, token):
    variants = [case.encode_requests(token, index) for index in range(2 * len(CALL_COUNTS))]
    with contextlib.ExitStack() as stack:
        for requests in itertools.islice(itertools.cycle(variants), CONNECTION_COUNT):
            for address in case.addresses:
                with contextlib.suppress(OSError):
                    send_available(stack.enter_context(port.connect_port(nodes, address)), requests)
        time.sleep(HOLD_SECONDS)


def has_released_memory():
    """Returns whether every port holds little more than the request for its metrics."""
    metrics = [nodes.get_metrics(name) for name in nodes.nodes]
    keys = ("port_client_memory_bytes", "admin_client_memory_bytes")
    return all(values and sum(values.get(key, 0) for key in keys) < 1 << 20 for values in metrics)


def send_commits():
    """Each commit is of a page that the primary must fetch."""
    connection = nodes.connect("primary")
    for page in itertools.count(PAGE_COUNT // 2):
        reply = connection.call("TXN.COMMIT", uuid.uuid4().hex, "ADD", page, 0, 1)
        counts[isinstance(reply, int)] += 1
        time.sleep(0.005)


def write_history():
    """Returns the LSNs before the small commits, before the large one, and after that."""
    primary = nodes.connect("primary", 90)
    first_lsn = primary.check_call("TXN.COMMIT", "first", "ADD", 0, 0, 1)
    for start in range(0, COMMIT_COUNT, 1000):
        ids = range(start, start + 1000)
        primary.send_commands([["TXN.COMMIT", n, "TIMEOUT", 60000, "ADD", 5 * n, 0, 1] for n in ids])
        large_lsn = max(primary.read_reply() for _ in ids)
    command = ["TXN.COMMIT", "large", "TIMEOUT", 60000]
    for page in range(LARGE_COMMIT_PAGE_COUNT):
        command += ["WRITE", page, 0, os.urandom(PAGE_SIZE)]
    return first_lsn, large_lsn, primary.check_call(*command)


options = ["--replicas", 1, "--shards", 1, "--secure", "--cache-size", f"{CACHE_MIB}MiB"]
for setting in (f"log_memory={LOG_MEMORY_MIB}MiB", "retention=20m", "log_retention=20m"):
    options += ["--set", setting]
with Cluster(*options) as nodes:
    limits = {name: MEMORY_LIMITS[node["role"]] for name, node in nodes.nodes.items()}
    # This protects the machine. It counts address space, of which an idle node has 180 MiB that is not memory.
    nodes.prefixes = {name: ["prlimit", f"--data={1 << 30}"] for name in nodes.logs + nodes.pages}
    nodes.create()
    read_only_token = port.read_token(nodes, "read-only")
    versions = port.read_versions(nodes, nodes.logs[0])
    first_lsn, large_lsn, end_lsn = write_history()
    assert wait_until(lambda: all(nodes.get_metrics(n)["lsn"] >= end_lsn for n in nodes.nodes), 60) is not None
    cases = list(list_cases())
    uncovered_methods = list_methods() ^ {case.method for case in cases}
    assert not uncovered_methods, f"{uncovered_methods=}"
    cases = [case for case in cases if re.search(os.environ.get("CASE_PATTERN", ""), case.method)]
    context = multiprocessing.get_context("fork")
    counts = context.Array("q", 2)
    committer = context.Process(target=send_commits, daemon=True)
    committer.start()
    for case in cases:
        check_access(case)
        for token in (None, read_only_token):
            earlier_failure_count = counts[False]
            run_case(case, token)
            label = f"{case.method} {case.variant} has_token={bool(token)}"
            statuses = {name: process.poll() for name, process in nodes.processes.items()}
            assert set(statuses.values()) == {None}, (label, statuses, nodes.search_logs("memory|panicked")[:3])
            peak_mib = {name: nodes.get_memory_mib(name)["VmHWM"] for name in nodes.nodes}
            assert all(peak_mib[name] << 20 < limits[name] for name in limits), (label, peak_mib, limits)
            if failure_count := counts[False] - earlier_failure_count:
                print(f"{label}: {failure_count=}")
            assert wait_until(has_released_memory, 60) is not None, f"{label}: memory stays charged"
    assert committer.is_alive(), "the committer's connection has failed"
    committer.kill()
    failure_count, success_count = counts.get_obj()
    assert nodes.wait_ready(30) is not None, f"nodes not ready: {nodes.list_unready()}"
    assert not (panics := nodes.search_logs("panicked")), panics[:3]
support.exit_with_result(success_count > 99 * failure_count, f"{success_count=} {failure_count=} {peak_mib=}")
