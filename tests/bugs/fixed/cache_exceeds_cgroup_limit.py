"""`up` and `CACHE.RESIZE` must refuse a cache above the cgroup's memory limit.

A tmpfs in the script's own mount namespace stands in for the cgroup file system.
"""

import subprocess
import sys
from pathlib import Path

from cluster import Cluster

subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/sys/fs/cgroup"], check=True)
Path("/sys/fs/cgroup/memory").mkdir()
for name in ("memory.max", "memory/memory.limit_in_bytes"):
    Path("/sys/fs/cgroup", name).write_text(f"{512 << 20}\n")
with Cluster("--replicas", 0, "--cache-size", "64MiB", is_supervised=True) as nodes:
    reply = nodes.connect("primary", 3).call("CACHE.RESIZE", 600 << 20)
    nodes.check_command("down")
    status, output = nodes.run_command("up", "--detach", "--cache-size", "600MiB")
print(f"expected two refusals; actual {reply=} {status=} {output=}")
sys.exit("cgroup" not in str(reply) or status != 2)
