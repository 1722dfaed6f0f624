"""After a partition heals, one large commit keeps all of a client's other commits failing.

The client tolerates 16 s of silence for each MiB of waiting commits, so it keeps the silent connection, and
regards the primary as unreachable until TCP retransmits. That backs off exponentially. Here a
replica forwards a commit of 4 MiB with `PRIMARY`, through its own client, as its link to the primary is cut
for 14 s. Small commits still fail over 10 s after the repair. The control's commit has 8 KiB.
"""

# trigger: depends on timing
import collections
import sys
import time

from cluster import PAGE_SIZE, Cluster, wait_until

PARTITION_S = 14
PAGE_COUNT = 1 if "--control" in sys.argv else 512
LINKS = [("replica-0", "primary"), ("primary", "replica-0")]


def try_deposit():
    deposit = ["TXN.COMMIT", time.monotonic(), "ADD", 7, 0, 1]
    replies.append(nodes.try_call("replica-0", "PRIMARY", 1000, *deposit))
    return isinstance(replies[-1], int)


with Cluster("--replicas", 1, "--shards", 1, has_network=True).create() as nodes:
    replies = []
    assert try_deposit(), replies
    pages = range(100, 100 + PAGE_COUNT)
    writes = [word for page in pages for word in ("WRITE", page, 0, b"x" * PAGE_SIZE)]
    connection = nodes.connect("replica-0")
    nodes.network.cut_links(LINKS)
    connection.send_commands([["PRIMARY", 120_000, "TXN.COMMIT", "import", *writes]])
    time.sleep(PARTITION_S)
    nodes.network.restore_links(LINKS)
    recovery_s = wait_until(try_deposit, 60)
errors = collections.Counter(reply[:32] for reply in replies if isinstance(reply, str))
print(f"commits resumed {recovery_s=} after the repair, after {dict(errors)}")
sys.exit(recovery_s is None or recovery_s > 5)
