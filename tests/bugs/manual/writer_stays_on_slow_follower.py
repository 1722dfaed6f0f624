"""After a partition has ended, a writer keeps sending a large commit through a follower's slow link.

The follower sends 300 kB/s. Every other link is fast, so the commit needs about a second directly.

--control: there is no partition.
"""

import os
import sys
import time

from cluster import Cluster
from log_support import create_page_commit, split_log_nodes

IS_CONTROL = "--control" in sys.argv
os.environ["STRESS_DIRECTORY"] = "/dev/shm"
OPTIONS = ["--no-tls", "--replicas", 0, "--shards", 1, "--cache-size", "64MiB"]

with Cluster(*OPTIONS, has_network=True) as nodes:
    connection = nodes.create().connect("primary", 60)
    command = create_page_commit(0, 800, 17000)
    connection.call("PAGE.READ", "TIMEOUT", 30000, *(v for page in range(801) for v in (page, 0, 8)))
    leader, fast_follower, slow_follower = split_log_nodes(nodes)
    nodes.network.set_egress_rate(slow_follower, 2400)
    # Either follower can win the race to forward. The second cut selects the slow one.
    links = [] if IS_CONTROL else [(leader, "primary"), (fast_follower, "primary")]
    nodes.network.cut_links(links)
    reply = connection.call("TXN.COMMIT", "first", "TIMEOUT", 20000, "ADD", 800, 0, 1)
    assert isinstance(reply, int), f"{reply=}"
    connection.send_commands([command])
    time.sleep(2)
    nodes.network.restore_links(links)
    restored_at = time.monotonic()
    reply = connection.read_reply()
    elapsed = time.monotonic() - restored_at
print(f"expected: a commit within about 5 s of the repair; actual: {reply=} after {elapsed:.1f} s")
sys.exit(not isinstance(reply, int))
