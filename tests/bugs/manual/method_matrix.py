"""Clients of every method that read no reply must not take a node past its memory rule, or fail 1% of commits.

Each node runs in a new cgroup of version 1, with the rule as its limit, so this needs root. A row has the method, the token,
the connections, the peak MB of process and sockets, and the commits. A whole run takes about 10 minutes.
Environment: CASE_PATTERN, TOKENS (none,read-only), CONNECTION_COUNT (for each node), CONNECT_S, HOLD_S, TLS=1,
THREAD_COUNT, COMMIT_COUNT, FILLER_COUNT (4200000 fills the nodes), LARGE_PAGE_COUNT and PIN_COUNT.
"""

import collections
import contextlib
import itertools
import json
import multiprocessing
import os
import re
import socket
import ssl
import struct
import time
import uuid
import service_port_support as port
import support
from pathlib import Path
from cgroup_support import limit_nodes
from flood_support import CLUSTER_OPTIONS, compute_memory_rule
from cluster import PAGE_SIZE, Cluster, encode_command


def get_number(name, default):
    return int(os.environ.get(name, default))


CONNECTION_COUNT, HOLD_S = get_number("CONNECTION_COUNT", 1500), get_number("HOLD_S", 2)
FILLER_COUNT = get_number("FILLER_COUNT", 0)
PROCESSES = multiprocessing.get_context("fork")
# encode(token, index) returns a connection's first bytes, and the bytes that it then repeats.
Case = collections.namedtuple("Case", "name nodes key encode")


def create_grpc_case(name, names, path, message, headers=(), repeats=False):
    def encode(token, index):
        parts = [
            versions,
            [b"", b"\1", b"\2"][index // 6 % 3],
            port.encode_http2_preface((1 << 30) * (index % 2 == 0)),
        ]
        block = port.encode_header_block(path, token, headers)
        for stream_id in range(1, 2 * [1, 1, 1, 1, 8, 300][index % 6], 2):
            parts += [
                port.encode_http2_frame(port.HEADERS, port.END_HEADERS, stream_id, block),
                port.encode_message(stream_id, message, int(path != "/porthold.Log/Call")),
            ]
        return b"".join(parts) + port.encode_message(1, message) * 100 * repeats, b""

    return Case(name, names, "address", encode)


def create_log_case(name, fields, names=None, **options):
    return create_grpc_case(
        f"log {name}",
        names or nodes.logs,
        "/porthold.Log/Call",
        port.encode_log_fragment(nodes, fields),
        **options,
    )


def create_framed_case(name, names, service_id, frames, key="address"):
    return Case(
        name,
        names,
        key,
        lambda token, _: (versions + port.encode_framed_hello(nodes, service_id, token), frames),
    )


def create_http_case(path, body=None):
    def encode(token, _):
        text = "" if body is None else json.dumps(body)
        lines = [
            f"{'GET' if body is None else 'POST'} {path} HTTP/1.1",
            "Host: node",
            "Content-Type: application/json",
            f"Content-Length: {len(text)}",
        ]
        request = "\r\n".join(
            lines + [f"Authorization: Bearer {token}"] * bool(token) + ["", text]
        ).encode()
        return versions + request, request * 100

    return Case(
        f"admin {path}",
        [nodes.find_log_leader(), nodes.pages[0], *nodes.computes],
        "admin_address",
        encode,
    )


def create_resp_case(name, *command):
    def encode(token, index):
        request = encode_command(["TAG", 1] * (index % 2) + list(command))
        return encode_command(["AUTH", token]) * bool(token), request * (16384 // len(request) + 1)

    return Case(f"resp {name or command[0]}", nodes.computes, "address", encode)


def encode_reads(need_lsn, low_lsn):
    return port.encode_frame(
        bytes(8)
        + b"".join(
            struct.pack("<5QIHHB", n, n * 3, need_lsn, low_lsn, need_lsn, 10_000_000, 0, 0, 1)
            for n in range(300)
        )
    )


def read_epoch_id():
    with port.connect_port(nodes, nodes.nodes["log-0"]["address"]) as client:
        client.sendall(
            create_log_case("", {5: 7, 2: end_lsn, 3: end_lsn}).encode(read_only_token, 0)[0]
        )
        replies = client.makefile("rb")
        replies.read(12)
        return re.search(rb"\x12.\x0a\x10.{8}(.{8})", port.read_call_data(replies), re.DOTALL)[1]


def list_cases():
    leader = nodes.find_log_leader()
    followers = [n for n in nodes.logs if n != leader]
    forward = {"porthold-forward": "0"}
    yield create_log_case("READ_STATUS", {2: 1}, repeats=True)
    yield create_log_case("READ_STATUS forwarded", {}, followers, headers=forward, repeats=True)
    yield create_log_case("SUBSCRIBE", {5: 2, 2: first_lsn})
    yield create_log_case("SUBSCRIBE shard", {5: 2, 2: first_lsn, 6: 0, 7: 1})
    yield create_log_case("SUBSCRIBE large", {5: 2, 2: large_lsn})
    yield create_log_case("SUBSCRIBE large shard", {5: 2, 2: large_lsn, 6: 0, 7: 1})
    yield create_log_case("SUBSCRIBE forwarded", {5: 2, 2: first_lsn}, followers, headers=forward)
    for name, number in dict(
        WRITE=1,
        FIND_COMMIT_IDS=3,
        READ_COMMIT_IDS=4,
        EXPORT_COMMIT_IDS=5,
        READ_CHANGED_PAGES=6,
        READ_LINEAGE=7,
        REPORT_DURABLE_LSNS=8,
    ).items():
        yield create_log_case(name, {5: number, 3: end_lsn}, repeats=True)
    database = port.encode_field(1, port.get_database(nodes))
    shard = (
        database + port.encode_field(3, 1) + port.encode_fixed_field(4, port.get_incarnation(nodes))
    )
    for name in ("Replicate", "GetSummary", "AnnounceStart", "FetchEntries", "FetchSnapshot"):
        yield create_grpc_case(f"log {name}", nodes.logs, f"/porthold.LogPeer/{name}", database)
    yield create_framed_case("log PageReads", nodes.logs, 1, encode_reads(end_lsn, first_lsn))
    yield create_framed_case("log PageReads waiting", nodes.logs, 1, encode_reads(1 << 50, 0))
    yield create_framed_case("log LogEnd", nodes.logs, 5, port.encode_frame(b"\1") * 2000)
    for role, names in (("log", nodes.logs), ("page", nodes.pages)):
        yield create_grpc_case(f"{role} ReadClock", names, "/porthold.Clock/ReadClock", b"")
    yield create_grpc_case(
        "page CopyRuns", nodes.pages, "/porthold.RunTransfer/CopyRuns", port.encode_field(2, shard)
    )
    yield create_grpc_case(
        "page ListPages",
        nodes.pages,
        "/porthold.PageListing/ListPages",
        port.encode_field(1, end_lsn)
        + port.encode_field(3, 1)
        + port.encode_fixed_field(4, read_epoch_id())
        + port.encode_field(5, shard),
    )
    yield create_framed_case("page PageReads", nodes.pages, 1, encode_reads(end_lsn, end_lsn))
    yield create_framed_case("page PageReads waiting", nodes.pages, 1, encode_reads(1 << 50, 0))
    for name, number in dict(Relay=2, PeerReads=3, Membership=4, WriteLock=6).items():
        yield create_framed_case(
            f"admin {name}", nodes.computes, number, port.encode_frame(b"\1") * 100, "admin_address"
        )
    for path in ("/health", "/ready", "/primary", "/status", "/cluster", "/computes", "/metrics"):
        yield create_http_case(path)
    for path, body in {
        "/explain": {"page": 7, "lsn": None},
        "/hot-pages": {"limit": 1 << 30, "is_reused_only": False},
        "/command": {"command": "wipe-cache"},
        "/isolation": False,
        "/finalize": 1,
        "/credentials": {},
        "/reload": {},
    }.items():
        yield create_http_case(path, body)
    yield create_resp_case("PAGE.READ one", "PAGE.READ", 7, 0, PAGE_SIZE)
    yield create_resp_case(
        "PAGE.READ hex", "PAGE.READ", "MIN", 0, "FORMAT", "HEX", *[7, 0, PAGE_SIZE] * 500
    )
    yield create_resp_case(
        "PAGE.READ largest", "PAGE.READ", "MIN", 0, "FORMAT", "HEX", *[7, 0, PAGE_SIZE] * 4096
    )
    yield create_resp_case(
        "PAGE.READ misses",
        "PAGE.READ",
        *(x for page in range(4096) for x in (20000 + page * 3, 0, 8)),
    )
    yield create_resp_case(
        "PAGE.READ waiting", "PAGE.READ", "MIN", 1 << 40, "TIMEOUT", 60000, 7, 0, 8
    )
    yield create_resp_case(
        "PAGE.READ PACKED",
        "PAGE.READ",
        "PACKED",
        struct.pack("<HHIQQQII", 1, 0, 1000, 0, 0, 7, 0, PAGE_SIZE),
    )
    for command in (
        ["PAGE.PREFETCH", *range(10000, 12000)],
        ["TXN.COMMIT", "id", "ADD", 7, 0, 1],
        ["PRIMARY", 5000, "TXN.COMMIT", "id", "ADD", 7, 0, 1],
        ["SNAPSHOT.PIN", end_lsn, 1000],
        ["SNAPSHOT.RENEW", 1, 1000],
        ["SNAPSHOT.UNPIN", 1],
        ["SNAPSHOT.HOLD", end_lsn],
        ["SNAPSHOT.LIST"],
        ["CACHE.CLEAR"],
        ["CACHE.RESIZE", "1GiB"],
        ["CLUSTER.WAIT", 1 << 20, 60000],
        ["CLUSTER.NODES"],
        ["INFO"],
        ["SLOWLOG", "GET", 128],
        ["PING", b"x" * 1000],
        ["ECHO", b"x" * 15000],
        ["HELLO", 3],
        ["AUTH", "wrong"],
        ["SELECT", 0],
        ["CLIENT", "ID"],
        ["CONFIG", "GET", "save"],
        ["MULTI"],
        ["EXEC"],
        ["DISCARD"],
        ["QUIT"],
    ):
        yield create_resp_case("", *command)


def run_clients(case, name, token):
    variants = [case.encode(token, index) for index in range(18)]
    host, number = nodes.nodes[name][case.key].split(":")
    clients, deadline = [], time.monotonic() + get_number("CONNECT_S", 6)

    def send_requests(state):
        try:
            for _ in range(16):
                state[1] = state[1] or memoryview(state[2])
                if not state[1]:
                    return
                state[1] = state[1][state[0].send(state[1][:32768]) :]
        except (BlockingIOError, ssl.SSLWantWriteError):
            pass
        except OSError:
            state[1] = state[2] = b""

    for index in range(CONNECTION_COUNT):
        if time.monotonic() > deadline:
            break
        client = socket.socket()
        client.settimeout(1.5)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
            client.setsockopt(socket.SOL_SOCKET, option, 16384)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        with contextlib.suppress(OSError):
            client.connect((host, int(number)))
            if nodes.tls_context:
                client = nodes.tls_context.wrap_socket(client, server_hostname=host)
            client.setblocking(False)
            first, repeated = variants[index % 18]
            clients.append([client, memoryview(first), repeated])
            send_requests(clients[-1])
    deadline = time.monotonic() + HOLD_S
    while time.monotonic() < deadline:
        for state in clients:
            if time.monotonic() < deadline:
                send_requests(state)
        time.sleep(0.1)
    with opened_count.get_lock():
        opened_count.value += len(clients)


def send_commits(index):
    """Commits with the default timeout, on one connection. Each page is uncached."""
    connection = None
    for page in itertools.count(600_000 + index * 200_000):
        try:
            connection = connection or nodes.connect("primary", 5)
            reply = connection.call("TXN.COMMIT", uuid.uuid4().hex, "ADD", page, 0, 1)
        except OSError as error:
            connection, reply = None, f"CONNECTION {error}"
        with counts.get_lock():
            counts[isinstance(reply, int)] += 1
        if not isinstance(reply, int):
            last_error.value = reply.encode()[:110]
        time.sleep(0.02)


def write_history():
    primary = nodes.connect("primary", 90)
    first_lsn = primary.check_call("TXN.COMMIT", "first", "ADD", 0, 0, 1)
    if FILLER_COUNT:
        support.commit_filler(nodes, "primary", FILLER_COUNT, since=False)
        support.write_random_pages(nodes, 14000)
        for name, page in itertools.product(nodes.computes, range(0, 14000, 500)):
            nodes.try_call(name, "PAGE.READ", *(x for p in range(500) for x in (page + p, 0, 8192)))
    for start in range(0, get_number("COMMIT_COUNT", 100_000), 1000):
        ids = range(start, start + 1000)
        primary.send_commands(
            [["TXN.COMMIT", n, "TIMEOUT", 60000, "ADD", 5 * n % 500_000, 0, 1] for n in ids]
        )
        large_lsn = max(primary.read_reply() for _ in ids)
    end_lsn = primary.check_call(
        "TXN.COMMIT",
        "large",
        "TIMEOUT",
        60000,
        *(
            x
            for page in range(get_number("LARGE_PAGE_COUNT", 2000))
            for x in ("WRITE", page, 0, os.urandom(PAGE_SIZE))
        ),
    )
    for _ in range(get_number("PIN_COUNT", 20)):
        primary.check_call("SNAPSHOT.PIN", end_lsn, 3_000_000)
    return first_lsn, large_lsn, end_lsn


with (
    Cluster(
        *CLUSTER_OPTIONS,
        "--set",
        "retention=20m",
        "--set",
        "log_retention=20m",
        *["--no-tls"] * (not os.environ.get("TLS")),
    ) as nodes,
    limit_nodes(nodes, FILLER_COUNT) as groups,
):
    if thread_count := get_number("THREAD_COUNT", 0):
        Path(nodes.file).write_text(
            re.sub(
                r"(?m)^role = .*",
                rf"\g<0>\nprocess = {{ thread_count = {thread_count} }}",
                Path(nodes.file).read_text(),
            )
        )
    nodes.create()
    read_only_token, versions = (
        port.read_token(nodes, "read-only"),
        port.read_versions(nodes, "log-0"),
    )
    first_lsn, large_lsn, end_lsn = write_history()
    time.sleep(2)
    print("idle", {name: group.read_usage()[0] // 10**6 for name, group in groups.items()})
    counts, opened_count, last_error = (
        PROCESSES.Array("q", 2),
        PROCESSES.Value("q"),
        PROCESSES.RawArray("c", 120),
    )
    failed_cases = []
    for index in range(2):
        PROCESSES.Process(target=send_commits, args=[index], daemon=True).start()
    for token_name in os.environ.get("TOKENS", "none,read-only").split(","):
        token = read_only_token if token_name == "read-only" else None
        for name in nodes.computes:
            groups[name].set_limit(compute_memory_rule(nodes.nodes[name]["role"], bool(token)))
        for case in list_cases():
            if not re.search(os.environ.get("CASE_PATTERN", ""), case.name):
                continue
            counts[:] = [0, 0]
            opened_count.value = 0
            last_error.value = b""
            start = time.monotonic()
            senders = [
                PROCESSES.Process(target=run_clients, args=(case, name, token))
                for name in case.nodes
            ]
            for sender in senders:
                sender.start()
            peaks = {}
            while any(sender.is_alive() for sender in senders):
                for name in case.nodes:
                    role = nodes.nodes[name]["role"]
                    peaks[role] = max(peaks.get(role, (0, 0)), groups[name].read_usage(), key=sum)
                time.sleep(0.1)
            time.sleep(0.3)
            dead = {
                name: process.poll()
                for name, process in nodes.processes.items()
                if process.poll() is not None
            }
            failure_count, success_count = counts[:]
            flags = (
                ["DEAD"] * bool(dead)
                + ["COMMITS"] * (success_count <= 99 * failure_count)
                + ["SUM"]
                * any(
                    sum(p) > compute_memory_rule(r, bool(token), FILLER_COUNT)
                    for r, p in peaks.items()
                )
            )
            print(
                f"| {case.name} | {token_name} | {opened_count.value // len(case.nodes)} | {' '.join(f'{r} {a // 10**6}+{b // 10**6}' for r, (a, b) in peaks.items())} | {success_count}/{success_count + failure_count} in {time.monotonic() - start:.0f} s | {' '.join(flags) or 'ok'} {dead or ''} {last_error.value.decode()} |"
            )
            for name in dead:
                nodes.start_node(name)
            if flags:
                failed_cases.append((case.name, token_name, flags))
            if flags:
                nodes.wait_ready(30)
                time.sleep(2)
    panics = nodes.search_logs("panicked")[:5]
support.exit_with_result(not failed_cases and not panics, f"{failed_cases=} {panics=}")
