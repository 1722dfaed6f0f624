"""A primary whose full-size packets are dropped (an MTU black hole) commits nothing, and is never replaced.

Its heartbeats are small, and have a connection of their own. The control drops all of its packets instead.
"""

import subprocess
import sys
import time
import uuid

from cluster import Cluster

OUTAGE_S = 25
with Cluster("--replicas", 1, "--candidates", 1, "--shards", 1, "--cache-size", "64MiB", has_network=True).create() as nodes:
    assert nodes.find_primary() == "primary"

    def try_commit(name, length):
        return nodes.try_call(name, "TXN.COMMIT", uuid.uuid4().hex, "WRITE", 7, 0, uuid.uuid4().bytes * (length // 16), timeout=2)

    assert isinstance(try_commit("primary", 4096), int)
    time.sleep(2)
    min_length = 0 if "--control" in sys.argv else 1400
    rule = f"ip saddr {nodes.endpoints['primary'].host} meta length > {min_length} drop"
    for name in nodes.nodes.keys() - {"primary"}:
        ruleset = f"table ip fault {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
        subprocess.run([*nodes.prefixes[name], "nft", "-f", "-"], input=ruleset, text=True, check=True)
    started_at, recovery_s = time.monotonic(), None
    print("4 KiB commit:", try_commit("primary", 4096))
    while recovery_s is None and time.monotonic() - started_at < OUTAGE_S:
        replies = [try_commit(name, 16) for name in ("replica-0", "primary")]
        if any(isinstance(reply, int) for reply in replies):
            recovery_s = time.monotonic() - started_at
    print(f"{replies=} primary={nodes.find_primary()} unready={nodes.list_unready()}")
print(f"expected: commits resume on the candidate; actual: {recovery_s=}")
sys.exit(recovery_s is None)
