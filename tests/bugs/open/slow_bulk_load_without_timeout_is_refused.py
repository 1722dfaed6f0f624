"""A bulk load with no `TIMEOUT` is refused in part if the cluster serves under about 8,000 operations a second.

The log takes 200 ms, so the 1,024 running commits of one connection make 5,000 a second. With --control, each
commit has `TIMEOUT 600000`.
"""

import collections
import sys
import threading

from cluster import Cluster, encode_command

COMMIT_COUNT = 20_000
TIMEOUT = ["TIMEOUT", 600_000] if "--control" in sys.argv else []

requests = b"".join(encode_command(["TXN.COMMIT", index, *TIMEOUT, "WRITE", index, 0, b"x"]) for index in range(COMMIT_COUNT))
with Cluster("--replicas", 0, "--log-append-delay", "200ms").create() as nodes:
    connection = nodes.connect("primary", timeout=120)
    threading.Thread(target=connection.socket.sendall, args=[requests]).start()
    replies = [connection.read_reply() for _ in range(COMMIT_COUNT)]
counts = collections.Counter("committed" if isinstance(reply, int) else reply.kind for reply in replies)
print(dict(counts))
sys.exit(counts["committed"] != COMMIT_COUNT)
