"""A Rust client's read must succeed if its reply needs half of its timeout on a slow link.

With --control, a plain connection sends the same read.
"""

import subprocess
import sys
import tempfile

import cluster
from clients_support import build_driver, parse_calls

# The reply takes 14 s.
PAGE_COUNT, KILOBITS_PER_SECOND, TIMEOUT_MS = 400, 2000, 28_000

driver = build_driver(tempfile.mkdtemp())
with cluster.Cluster("--replicas", 0, "--shards", 1, has_network=True) as nodes:
    nodes.create().network.set_egress_rate("primary", KILOBITS_PER_SECOND)
    if "--control" in sys.argv:
        slices = [field for page in range(PAGE_COUNT) for field in (page, 0, cluster.PAGE_SIZE)]
        reply = nodes.connect("primary").call("PAGE.READ", "TIMEOUT", TIMEOUT_MS, *slices)
        result = "OK" if isinstance(reply, list) else reply
    else:
        command = [driver, nodes.file, str(TIMEOUT_MS), "read", str(PAGE_COUNT)]
        (call,) = parse_calls(subprocess.check_output(command, text=True))
        result = call.result
print(f"expected: OK; actual: {result}")
sys.exit(not result.startswith("OK"))
