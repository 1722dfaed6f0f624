"""A pin of 0.2.0 is deleted while every wall clock is past its expiry, and stays deleted after the correction.

With --control, the clocks are a day ahead, which is before the expiry. A pin of this release must survive both.
"""

import sys
import time

import cluster
import support
from upgrade_support import open_fixture, require

DAY_SECONDS = 86400
# The fixture's pin has a TTL of 100 years.
OFFSET_SECONDS = DAY_SECONDS if "--control" in sys.argv else 101 * 365 * DAY_SECONDS
nodes, expected = open_fixture("version-2/crashed.tar.xz")


def call_primary(*arguments):
    reply = support.call_with_retry(nodes, "primary", *arguments)
    require(not isinstance(reply, cluster.ReplyError), f"{arguments=} {reply=}")
    return reply


def list_pin_ids():
    return [pin[0] for pin in call_primary("SNAPSHOT.LIST")]


def restart_nodes(offset_seconds):
    support.kill_nodes(nodes, nodes.processes)
    for name in nodes.nodes:
        support.set_clock_offset(nodes, name, offset_seconds)
    support.start_nodes(nodes, nodes.nodes)


with nodes:
    old_pin = expected["pin"]["id"]
    restart_nodes(0)
    require(list_pin_ids() == [old_pin], "the fixture's pin is missing")
    new_pin = call_primary("SNAPSHOT.PIN", expected["pin"]["lsn"], 3_600_000)
    time.sleep(2)
    restart_nodes(OFFSET_SECONDS)
    list_pin_ids()
    cluster.wait_until(lambda: old_pin not in list_pin_ids(), 10, 0.2)
    restart_nodes(0)
    pin_ids = list_pin_ids()
has_old_pin, has_new_pin = old_pin in pin_ids, new_pin in pin_ids
print(f"expected: both pins; actual: {has_old_pin=} {has_new_pin=}")
sys.exit(not (has_old_pin and has_new_pin))
