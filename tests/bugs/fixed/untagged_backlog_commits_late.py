"""A backlog of untagged commits must be shed, and not succeed seconds after its timeout of 1 s.

With --control, the backlog is too short for that.
"""

# cores: 4
import collections
import contextlib
import select
import ssl
import sys
import time

import cluster
import support

# The link carries under 2,000 of them a second.
COMMIT_COUNT = 100 if "--control" in sys.argv else 10_000
with cluster.Cluster("--replicas", 0, "--shards", 1, has_network=True) as nodes:
    nodes.create()
    nodes.network.set_egress_rate("primary", 16_000)
    commits = [
        ["TXN.COMMIT", support.create_uuid_v7(), "WRITE", 1, 0, "x" * 1000]
        for _ in range(COMMIT_COUNT)
    ]
    unsent = memoryview(b"".join(map(cluster.encode_command, commits)))
    connection, start = nodes.connect("primary", 60), time.monotonic()
    # One thread sends and receives, since a TLS socket is not thread-safe.
    client, partial_line, reply_count, late_count = connection.socket, b"", 0, 0
    client.setblocking(False)
    kind_counts = collections.Counter()
    while reply_count < COMMIT_COUNT:
        assert any(select.select([client], [client] if unsent else [], [], 60)), f"{reply_count=}"
        with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
            if unsent:
                unsent = unsent[client.send(unsent[: 16 << 10]) :]
        with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
            assert (chunk := client.recv(1 << 16)), f"the connection ended at {reply_count=}"
            *lines, partial_line = (partial_line + chunk).split(b"\n")
            reply_count += len(lines)
            kind_counts.update(b"OK" if line[:1] == b":" else line.split()[0] for line in lines)
            if time.monotonic() - start > 3:
                late_count += sum(line.startswith(b":") for line in lines)
assert kind_counts[b"OK"] > 0, f"no commit succeeded: {kind_counts=}"
assert kind_counts.keys() <= {b"OK", b"-OVERLOADED"}, f"unexpected errors: {kind_counts=}"
print(f"expected: no commit succeeds 3 s after the backlog began; actual: late_count={late_count}")
sys.exit(late_count > 0)
