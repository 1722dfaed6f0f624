"""20 read-only clients that each read a reply of 9 MB at 10 MB/s must all receive it.

Each retries after OVERLOADED, and never stops reading. With --control, they use the read-write token.
"""

import collections
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import service_port_support as port
import support
from cluster import PAGE_SIZE, Cluster, Connection

CLIENT_COUNT, SLICE_COUNT, BYTES_PER_S = 20, 1100, 10e6


def read_reply(client):
    slices = [word for page in range(SLICE_COUNT) for word in (page, 0, PAGE_SIZE)]
    client.send_commands([["PAGE.READ", "MIN", lsn, "TIMEOUT", 20000, *slices], ["ECHO", "end of replies"]])
    tail, received_bytes, start = b"", 0, None
    try:
        while not tail.endswith(b"end of replies\r\n"):
            if not (data := client.socket.recv(65536)):
                return "closed"
            if not received_bytes and data.startswith(b"-"):
                while not data.endswith(b"end of replies\r\n") and (rest := client.socket.recv(65536)):
                    data += rest
                return data[1:11].decode()
            tail = (tail + data)[-32:]
            received_bytes += len(data)
            start = start or time.monotonic()
            time.sleep(max(0, start + received_bytes / BYTES_PER_S - time.monotonic()))
    except OSError as error:
        return type(error).__name__
    return "ok"


def read_with_retry(client):
    """A small receive buffer keeps the backlog on the node, as a slow link does."""
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 131072)
    while (outcome := read_reply(client)) == "OVERLOADED":
        time.sleep(0.1)
    return outcome


with Cluster(
    "--replicas", 1, "--shards", 1, "--secure", "--cache-size", "128MiB", "--no-tls"
).create() as nodes:
    lsn = support.write_random_pages(nodes, SLICE_COUNT)
    endpoint = nodes.endpoints["replica-0"]._replace(
        token=port.read_token(nodes, "read-write" if "--control" in sys.argv else "read-only")
    )
    nodes.connect("replica-0").check_call(
        "PAGE.READ",
        "MIN",
        lsn,
        "TIMEOUT",
        20000,
        *[word for page in range(SLICE_COUNT) for word in (page, 0, 8)],
    )
    outcomes = collections.Counter()
    for _ in range(2):
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            outcomes.update(pool.map(read_with_retry, [Connection(endpoint) for _ in range(CLIENT_COUNT)]))
    evictions = {
        name: value for name, value in nodes.get_metrics("replica-0").items() if "memory_evictions" in name
    }
support.exit_with_result(set(outcomes) == {"ok"}, f"{dict(outcomes)} {evictions}")
