"""A pin of 0.2.0 is deleted if every wall clock is past its expiry at the first start after the upgrade.

With --control, the clocks are a day ahead, which is before the expiry.
"""

import sys

import cluster
import support
from upgrade_support import open_fixture, require

DAY_SECONDS = 86400
# The fixture's pin has a TTL of 100 years.
OFFSET_SECONDS = DAY_SECONDS if "--control" in sys.argv else 101 * 365 * DAY_SECONDS
nodes, _ = open_fixture("version-2/crashed.tar.xz")


def count_pins():
    reply = support.call_with_retry(nodes, "primary", "SNAPSHOT.LIST")
    require(isinstance(reply, list), f"{reply=}")
    return len(reply)


with nodes:
    for name in nodes.nodes:
        support.set_clock_offset(nodes, name, OFFSET_SECONDS)
    support.start_nodes(nodes, nodes.nodes)
    count_pins()
    cluster.wait_until(lambda: count_pins() == 0, 10, 0.2)
    pin_count = count_pins()
print(f"expected: pin_count=1; actual: {pin_count=}")
sys.exit(pin_count != 1)
