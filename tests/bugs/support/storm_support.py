"""Offers three times what the primary's incoming link can carry, from many clients, with storm_driver.rs.

The default is a quarter of the full size, which is `--clients=1400 --seconds=30 --adaptation_seconds=0`.
Each client has the same share of the link at any size. `--control` omits the overload.
"""

import subprocess
import sys

from clients_support import get_driver
from cluster import Cluster
from overload_support import IS_CONTROL, get_option, set_ingress_rate

CLIENT_COUNT = get_option("clients", 350)
KILOBITS_PER_SECOND = get_option("kbit", CLIENT_COUNT * 16_000 // 1400)
# A payment in a TLS record and a packet of its own, and the TCP acknowledgement of its reply.
PAYMENT_BYTES = 400
CAPACITY = KILOBITS_PER_SECOND * 1000 // 8 // PAYMENT_BYTES
ACCOUNT_COUNT = 100
# The driver's counters and accounts, and what readahead adds to them.
CACHED_PAGES = [*range(1024), *range(9728, 10_752)]
START_SECONDS = 1
OVERLOAD_SECONDS = get_option("seconds", 8)
# In these first seconds of the overload the clients adapt, which a short run cannot average out.
ADAPTATION_SECONDS = get_option("adaptation_seconds", 3)
RECOVERY_SECONDS = 2
END_SECONDS = 2


def run_driver(interface: str) -> list[dict[str, int]]:
    """Returns the fields of each line of the driver's output."""
    options = ["--replicas", 1, "--shards", 1, "--cache-size", "64MiB"]
    with Cluster(*options, has_network=True) as nodes:
        driver = get_option("driver", "") or get_driver("storm_driver")
        nodes.create()
        connection = nodes.connect("primary")
        for page in CACHED_PAGES:
            connection.call("PAGE.READ", page, 0, 8)
        overload_rate = CAPACITY // 2 if IS_CONTROL else 3 * CAPACITY
        phases = [
            f"{CAPACITY // 2}:{START_SECONDS}",
            f"{overload_rate}:{OVERLOAD_SECONDS}",
            f"{CAPACITY // 2}:{RECOVERY_SECONDS + END_SECONDS}",
        ]
        command = [driver, nodes.file, interface, str(CLIENT_COUNT), str(ACCOUNT_COUNT), *phases]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(command, text=True, **pipes) as process:
            assert process.stdout.readline() == "connected\n"
            set_ingress_rate(nodes, "primary", KILOBITS_PER_SECOND, get_option("queue_ms", 50))
            output, _ = process.communicate("\n")
        assert process.returncode == 0, output
    print(output)
    lines = [[field.split("=") for field in line.split()] for line in output.splitlines()]
    return [{name: int(value) for name, value in fields} for fields in lines]


def check_storm(interface: str) -> None:
    *rows, totals = run_driver(interface)
    overload_rows = rows[START_SECONDS + ADAPTATION_SECONDS : START_SECONDS + OVERLOAD_SECONDS]
    end_rows = rows[-END_SECONDS:]
    possible_count = sum(min(CAPACITY, row["offered"]) for row in overload_rows)
    goodput_share = sum(row["timely"] for row in overload_rows) / possible_count
    end_share = sum(row["timely"] for row in end_rows) / sum(row["offered"] for row in end_rows)
    open_count = sum(row["open"] for row in rows)
    wrong_count = totals["wrong_count"]
    print(
        f"expected: 80% of {CAPACITY}/s commit in time, and 99% of the load 2 s later; actual: "
        f"{goodput_share:.1%} and {end_share:.2%}, {open_count=} {wrong_count=}"
    )
    sys.exit(goodput_share < 0.8 or end_share < 0.99 or open_count > 0 or wrong_count > 0)
