"""A RESP client that sends three times what its link carries, whatever the replies, gets them all late.

With --control, it sends half of what the link carries.
"""

# trigger: depends on timing
# cores: 4
import sys
import time

from cluster import Cluster, wait_until
from overload_support import IS_CONTROL, Load, create_payment, set_ingress_rate

# The link carries about 200 of these commits a second.
RATE = 100 if IS_CONTROL else 600


def create_commit() -> list:
    return create_payment(1)[:2] + ["WRITE", 1, 0, "x" * 1000]


with Cluster("--no-tls", "--replicas", 0, "--shards", 1, has_network=True) as nodes:
    nodes.create()
    set_ingress_rate(nodes, "primary", 2000)
    load = Load(nodes, lambda: "primary", RATE, create_commit)
    time.sleep(2)
    load.stop_sending()
    assert wait_until(lambda: len(load.replies) == len(load.send_times), 60) is not None
    assert nodes.find_primary() == "primary"
late_count = sum(latency > 1 for _, latency in load.replies.values())
print(f"expected: each commit is answered within its timeout of 1 s; actual: {late_count=}")
sys.exit(late_count > 0)
