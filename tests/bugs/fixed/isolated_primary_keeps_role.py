"""Cuts the primary from every page node. A candidate reaches all nodes. `--control` also kills the primary."""

# cores: 4
import sys
import time

from cluster import Cluster
from overload_support import IS_CONTROL, Load, create_payment, track_primary

with Cluster(
    "--no-tls",
    "--replicas",
    2,
    "--candidates",
    2,
    "--shards",
    1,
    "--page-count",
    1_000_000,
    "--cache-size",
    "64MiB",
    has_network=True,
) as nodes:
    nodes.create()
    get_primary = track_primary(nodes)
    if get_primary() != "primary":
        print(f"set-up failed: primary={get_primary()}")
        sys.exit(2)
    time.sleep(1)
    nodes.network.cut_links(
        [link for page in nodes.pages for link in (("primary", page), (page, "primary"))]
    )
    if IS_CONTROL:
        nodes.kill_node("primary")
        time.sleep(3)
    load = Load(nodes, get_primary, 100, lambda: create_payment(1_000_000))
    time.sleep(25)
    load.stop_sending()
    load.print_timeline("commit")
    if not IS_CONTROL:
        print("PING:", nodes.connect("primary").call("PING"))
    print(f"unready={nodes.list_unready()} primary={nodes.find_primary()}")
    counts = load.count_results(10, 25)
    print(f"expected: commits succeed from 10 s after the cut; actual: {dict(counts)}")
    sys.exit(int(counts["OK"] < 0.9 * counts.total()))
