"""No command of the client port lets a client without the read-write token stop a compute or its commits.

For each command, with no token and with the read-only one, connections to the primary and to a replica send valid
requests and read no reply. Then thousands do so at once, with and without TLS. Neither compute may ever exceed the
memory of docs/reference/resources.md, and 99% of another client's commits, both small and large, must succeed.
The commands are read from the source, so a new one fails until it has a case.
"""
# cores: 4

import contextlib
import itertools
import multiprocessing
import os
import re
import resource
import socket
import time
import uuid
from pathlib import Path

import service_port_support as port
import support
from cluster import PAGE_SIZE, Cluster, encode_command, wait_until

CONNECTION_COUNT, MIXED_CONNECTION_COUNT = 150, 4000
REQUEST_BYTES = 200_000
CACHE_MIB, LOG_MEMORY_MIB = 16, 96
NODE_BYTES = (CACHE_MIB + LOG_MEMORY_MIB + 128 << 20) + 210_000_000
# What the manual adds for clients with no token, and with the read-only one.
PORT_BYTES = {False: 128 << 20, True: 512 << 20}
FUTURE = ["MIN", 1 << 40, "TIMEOUT", 3_600_000]
SOURCE = Path(os.environ["PORTHOLD_SOURCE"], "crates/porthold-compute-node/src")
COMMANDS = [
    ["PAGE.READ", 7, 0, PAGE_SIZE],
    ["PAGE.READ", "MIN", 0, *[7, 0, PAGE_SIZE] * 14],
    ["PAGE.READ", "MIN", 0, "FORMAT", "HEX", *[7, 0, PAGE_SIZE] * 500],
    ["PAGE.READ", *itertools.chain(*([1000 + page, 0, 8] for page in range(700)))],
    ["PAGE.READ", *FUTURE, 7, 0, 8],
    ["PAGE.READ", *FUTURE, *[7, 0, PAGE_SIZE] * 100],
    ["PAGE.PREFETCH", *range(10_000, 11_000)],
    ["TXN.COMMIT", "id", "WRITE", 7, 0, b"x" * PAGE_SIZE],
    ["PRIMARY", 5000, "TXN.COMMIT", "id", "ADD", 7, 0, 1],
    ["SNAPSHOT.PIN", 1, 1000],
    ["SNAPSHOT.RENEW", 1, 1000],
    ["SNAPSHOT.UNPIN", 1],
    ["SNAPSHOT.HOLD", 1 << 40],
    ["SNAPSHOT.LIST"],
    ["CACHE.CLEAR"],
    ["CACHE.RESIZE", "1GiB"],
    ["CLUSTER.WAIT", 1 << 20, 3_600_000],
    ["CLUSTER.NODES"],
    ["INFO"],
    ["SLOWLOG", "GET", 128],
    ["PING", b"x" * 15_000],
    ["ECHO", b"x" * 100_000],
    ["HELLO", 3],
    ["AUTH", "wrong"],
    ["SELECT", 0],
    ["CLIENT", "ID"],
    ["CONFIG", "GET", "save"],
    ["MULTI"],
    ["EXEC"],
    ["DISCARD"],
    ["QUIT"],
    ["x"],
]


def list_command_names():
    paths = [SOURCE / name for name in ("session/mod.rs", "session/commands.rs", "handshake.rs", "control.rs")]
    text = "".join(path.read_text() for path in paths)
    # The arms of each file's outer `match`, and the comparisons of a command's name.
    arms = re.findall(r'(?m)^ {12}b".*|.*name\.eq_ignore_ascii_case\(b".*', text)
    return set(re.findall(r'b"([A-Z.]+)"', "".join(arms))) - {"TAG"}


def encode_requests(command):
    """Returns a pipeline, a tagged pipeline, and a pipeline that ends in a long, incomplete request."""
    untagged, tagged = encode_command(command), encode_command(["TAG", 1, *command])
    pipelines = [request * (REQUEST_BYTES // len(request) + 1) for request in (untagged, tagged)]
    return [*pipelines, untagged + b"*200000\r\n" + b"$0\r\n\r\n" * (REQUEST_BYTES // 6)]


def commit_forever(nodes, page_count, counts):
    """Commits `page_count` pages at a time, directly and through the replica. Counts failures and successes."""
    writes = [word for page in range(page_count) for word in ("WRITE", 100 + page, 0, b"x" * PAGE_SIZE)]
    routes = [(nodes.connect("primary"), []), (nodes.connect("replica-0"), ["PRIMARY", 10_000])]
    for connection, prefix in itertools.cycle(routes):
        reply = connection.call(*prefix, "TXN.COMMIT", uuid.uuid4().hex, "TIMEOUT", 10_000, *writes)
        counts[isinstance(reply, int)] += 1
        if not isinstance(reply, int):
            print(f"{page_count=} {reply=}", flush=True)
        time.sleep(0.005 + page_count / 1000)


def send_unread_requests(nodes, token, requests, connection_count, counts):
    """Sends `requests` in turn on new connections, which stay open until each committer has had 3 replies."""
    greeting = encode_command(["AUTH", token]) if token else b""
    with contextlib.ExitStack() as stack:
        for request in itertools.islice(itertools.cycle(requests), connection_count):
            for name in nodes.computes:
                # The node may close any of these connections.
                with contextlib.suppress(OSError):
                    client = stack.enter_context(port.connect_port(nodes, nodes.nodes[name]["address"]))
                    client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2 * REQUEST_BYTES)
                    # A reset ends the connection's waiting commands.
                    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, b"\1" + bytes(7))
                    client.setblocking(False)
                    client.send(greeting + request)
        targets = [sum(pair) + 3 for pair in counts]
        has_commits = wait_until(lambda: all(sum(pair) >= target for pair, target in zip(counts, targets)), 60, 0.01)
        assert has_commits is not None, "a committer has stopped"


def check_cluster(commands, *options):
    """Returns the counts of failures and successes of each committer."""
    settings = ["--cache-size", f"{CACHE_MIB}MiB", "--set", f"log_memory={LOG_MEMORY_MIB}MiB"]
    with Cluster("--replicas", 1, "--shards", 1, "--secure", *settings, *options).create() as nodes:
        counts = [multiprocessing.RawArray("q", 2) for _ in range(3)]
        committers = [
            multiprocessing.Process(target=commit_forever, args=(nodes, page_count, pair), daemon=True)
            for page_count, pair in zip((1, 8, 160), counts)
        ]
        for committer in committers:
            committer.start()
        mixed_requests = [request for command in COMMANDS for request in encode_requests(command)]
        for token in (None, port.read_token(nodes, "read-only")):
            for command in commands:
                send_unread_requests(nodes, token, encode_requests(command), CONNECTION_COUNT, counts)
            for requests in (mixed_requests, [b"x\n" * (REQUEST_BYTES // 2)]):
                send_unread_requests(nodes, token, requests, MIXED_CONNECTION_COUNT, counts)
            # A compute reserves more address space than it uses, so its resident peak stands for a hard limit.
            peak_mib = {name: nodes.get_memory_mib(name)["VmHWM"] for name in nodes.computes}
            max_mib = NODE_BYTES + PORT_BYTES[bool(token)] >> 20
            print(f"{options=} has_token={bool(token)} {peak_mib=} {max_mib=}", flush=True)
            if max(peak_mib.values()) > max_mib:
                support.exit_with_result(False, "a compute has exceeded its memory")
        assert all(committer.is_alive() for committer in committers), "a committer's connection has failed"
        for committer in committers:
            committer.kill()
        assert not (panics := nodes.search_logs("panicked")), panics[:3]
    return [tuple(pair) for pair in counts]


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
multiprocessing.set_start_method("fork")
uncovered_names = list_command_names() ^ {command[0] for command in COMMANDS} ^ {"x"}
assert not uncovered_names, f"{uncovered_names=}"
results = check_cluster(COMMANDS, "--no-tls") + check_cluster([])
has_passed = all(success_count >= 99 * failure_count for failure_count, success_count in results)
support.exit_with_result(has_passed, f"failures and successes of each committer: {results}")
