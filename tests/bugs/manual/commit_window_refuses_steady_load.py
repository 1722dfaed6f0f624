"""One Rust client must commit a steady load that the cluster sustains at a latency of about 220 ms.

With --control, the log delays each append by 30 to 60 ms instead of 120 to 240 ms.
"""

import subprocess
import sys

from cluster import Cluster
from overload_support import IS_CONTROL, build_driver, get_option

RATE, SECONDS, RUN_COUNT = 8000, 8, 4
DELAY = "30ms..60ms" if IS_CONTROL else "120ms..240ms"

with Cluster("--replicas", 0, "--log-append-delay", DELAY) as nodes:
    driver = get_option("driver", "") or build_driver(nodes.directory)
    nodes.create()
    arguments = [nodes.file, 1, 8, 100, f"{RATE}:{SECONDS}"]
    rows = []
    # Whether a window collapses depends on the random delays, so several clients run in turn.
    for _ in range(RUN_COUNT):
        output = subprocess.check_output([driver, *map(str, arguments)], text=True)
        rows += [line.split()[:4] for line in output.splitlines()[1:]]
assert len(rows) == SECONDS * RUN_COUNT, f"row_count={len(rows)}"
success_count, failure_count = (sum(int(row[index]) for row in rows) for index in (2, 3))
failure_percent = 100 * failure_count // (success_count + failure_count)
print(f"expected: under 2% of {RATE} commits/s fail; actual: failure_percent={failure_percent}")
sys.exit(int(failure_percent >= 2))
