"""With an SSD tier, every replica reads each commit of over 16 MiB from the log service, although a relay has delivered it.

The tier's inbox holds 16 MiB, and is emptied only at a published LSN. So one larger commit always overflows it, and the
tier stops serving and subscribes to the log itself. The log's egress then grows with the fleet, against relays.md.

Twelve replicas, of which three subscribe to the log, get three commits of 17 MiB. `--control` uses 15 MiB.
"""

# trigger: depends on timing
import os
import sys
import time

from cluster import Cluster, wait_until

MIB = 1 << 20
COMMIT_COUNT = 3
commit_mib = 15 if "--control" in sys.argv else 17
options = ["--replicas", 12, "--cache-size", "4MiB", "--log-memory", "4MiB"]

with Cluster(*options, "--set", "ssd_cache_size=8MiB").create() as nodes:
    replicas = [name for name in nodes.computes if name != "primary"]
    primary = nodes.connect("primary", 60)
    primary.check_call("TXN.COMMIT", "first", "ADD", 0, 0, 1)

    def sum_metric(names, metric):
        return sum(nodes.get_metrics(name)[metric] for name in names)

    def load_pages():
        slices = [value for index in range(300) for value in (1_000_000 + 64 * index, 0, 8)]
        for name in replicas:
            nodes.try_call(name, "PAGE.READ", "TIMEOUT", 10000, *slices)
        return all(nodes.get_metrics(name)["ssd_pages"] > 0 for name in replicas)

    assert wait_until(load_pages, 30, 0.5) is not None, "a tier has no page"
    initial_sent_bytes = sum_metric(nodes.logs, "network_bytes_sent_total")
    image = os.urandom(8192)
    operations = [value for page in range(commit_mib * 128) for value in ("WRITE", page, 0, image)]
    for index in range(COMMIT_COUNT):
        primary.check_call("TXN.COMMIT", f"large-{index}", "TIMEOUT", 30000, *operations)
        time.sleep(3)
    total_bytes = COMMIT_COUNT * commit_mib * MIB
    sent_bytes = sum_metric(nodes.logs, "network_bytes_sent_total") - initial_sent_bytes
    replayed_bytes = sum_metric(replicas, "ssd_replayed_bytes_total")

print(
    f"{commit_mib=}: the log sent {sent_bytes / total_bytes:.1f} copies of each commit, "
    f"{replayed_bytes / total_bytes:.1f} of them to SSD tiers (expected 0)"
)
sys.exit(replayed_bytes > total_bytes)
