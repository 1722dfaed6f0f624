"""A bulk load with `TIMEOUT 600000` is refused in part if it uses several connections (OV9).

The manual says that such commits wait for a slow log. Each connection may run 8 MiB of commits, and the
primary's queue holds 64 MiB. The port's check of that queue reserves nothing, so with over 8 connections the
sequencer refuses the excess of each round. Here 16 connections write 2,000 pages each, and the log takes
100 ms. The control writes the same pages on 4 connections.
"""

# trigger: depends on timing
import collections
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import PAGE_SIZE, Cluster, encode_command

PAGE_COUNT = 32_000
CONNECTION_COUNT = 4 if "--control" in sys.argv else 16
barrier = threading.Barrier(CONNECTION_COUNT)


def load_pages(index):
    """Returns the kind of each reply."""
    pages = range(index, PAGE_COUNT, CONNECTION_COUNT)
    requests = b"".join(
        encode_command(["TXN.COMMIT", page, "TIMEOUT", 600000, "WRITE", page, 0, b"x" * PAGE_SIZE])
        for page in pages
    )
    connection = nodes.connect("primary", timeout=120)
    barrier.wait()
    threading.Thread(target=connection.socket.sendall, args=[requests]).start()
    replies = [connection.read_reply() for _ in pages]
    return ["committed" if isinstance(reply, int) else reply.kind for reply in replies]


with Cluster("--replicas", 0, "--log-append-delay", "100ms").create() as nodes:
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        counts = collections.Counter(sum(pool.map(load_pages, range(CONNECTION_COUNT)), []))
print(f"{CONNECTION_COUNT=} {dict(counts)}")
sys.exit(counts["committed"] != PAGE_COUNT)
