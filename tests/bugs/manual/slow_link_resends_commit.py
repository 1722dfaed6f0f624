"""A commit of 1 MiB did not cross a link of 50 kB/s in 60 s, which is almost three times what it needs.

The limit is on what the primary sends or, with RECEIVER=follower, replica-0 or page-0, on what that
node receives.

--control: the link has 150 kB/s.
"""

import os
import subprocess
import sys

from cluster import Cluster, wait_until

os.environ["STRESS_DIRECTORY"] = "/dev/shm"
RATE = "1200kbit" if "--control" in sys.argv else "400kbit"
QUEUE = ["root", "tbf", "rate", RATE, "burst", "16kb", "latency", "200ms"]
RECEIVER = os.environ.get("RECEIVER")
OPTIONS = ["--replicas", int(RECEIVER == "replica-0"), "--shards", 1, "--cache-size", "64MiB"]

with Cluster(*OPTIONS, has_network=True) as nodes:
    connection, pages = nodes.create().connect("primary", 70), range(135)
    connection.call("PAGE.READ", "TIMEOUT", 60000, *(v for page in pages for v in (page, 0, 8)))
    leader = nodes.find_log_leader()
    follower = next(name for name in nodes.logs if name != leader)
    receiver = RECEIVER if RECEIVER in nodes.nodes else follower
    prefix = [] if RECEIVER else nodes.prefixes["primary"]
    device = f"veth{list(nodes.nodes).index(receiver)}" if RECEIVER else "eth0"
    subprocess.run([*prefix, "tc", "qdisc", "add", "dev", device, *QUEUE], check=True)
    writes = [value for page in pages for value in ("WRITE", page, 0, os.urandom(8000))]
    reply = connection.call("TXN.COMMIT", "large", "TIMEOUT", 60000, *writes)
    has_arrived = isinstance(reply, int) and (
        wait_until(lambda: nodes.get_metrics(receiver, 10).get("lsn", 0) >= reply, 60, 5)
        is not None
    )
print(f"expected: {receiver} has the commit; actual: {has_arrived=} {reply=}")
sys.exit(not has_arrived)
