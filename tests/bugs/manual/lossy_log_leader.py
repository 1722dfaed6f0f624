"""Drops a share of the log leader's packets. `--control` drops the same share of a follower's."""

import sys
import time

from cluster import Cluster
from overload_support import (
    IS_CONTROL,
    Load,
    create_payment,
    get_option,
    set_packet_loss,
    track_primary,
)

with Cluster(
    "--no-tls",
    "--replicas",
    2,
    "--candidates",
    1,
    "--shards",
    1,
    "--cache-size",
    "64MiB",
    all_candidates=True,
    has_network=True,
) as nodes:
    nodes.create()
    load = Load(
        nodes,
        track_primary(nodes),
        get_option("rate", 1000),
        lambda: create_payment(100) + ["WRITE", 200, 0, "x" * 300],
    )
    time.sleep(2)
    leader = nodes.find_log_leader()
    target = next(name for name in nodes.logs if (name == leader) != IS_CONTROL)
    set_packet_loss(nodes, target, get_option("loss", 20))
    time.sleep(22 - load.get_time())
    set_packet_loss(nodes, target, 0)
    print(f"target={target} first_leader={leader} last_leader={nodes.find_log_leader()}")
    time.sleep(6)
    load.stop_sending()
    load.print_timeline("commit")
    print(*nodes.search_logs("became|primary")[-6:], sep="\n")
    during, after = load.count_results(7, 21), load.count_results(24.3, 28)
    print(
        f"expected: 80% of commits succeed beside two healthy log nodes; actual: {dict(during)}, and after the repair {dict(after)}"
    )
    sys.exit(int(during["OK"] < 0.8 * during.total()))
