"""`up` and `CACHE.RESIZE` must refuse a cache above the cgroup's memory limit.

A tmpfs in the script's own mount namespace stands in for the cgroup file system.
"""

import os
import subprocess
import sys
from pathlib import Path

from local_cluster import Cluster, Connection, ServerError, get_binary

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/sys/fs/cgroup"], check=True)
Path("/sys/fs/cgroup/memory").mkdir()
for name in ("memory.max", "memory/memory.limit_in_bytes"):
    Path("/sys/fs/cgroup", name).write_text(f"{512 << 20}\n")
with Cluster(get_binary(), "--replicas", "0", "--cache-size", "64MiB") as cluster:
    try:
        reply = Connection(cluster.addresses["primary"]).call("CACHE.RESIZE", 600 << 20)
    except ServerError as error:
        reply = str(error)
    cluster.run_command("down")
    options = ["--detach", "--dir", cluster.directory, "--cache-size", "600MiB"]
    result = subprocess.run([cluster.binary, "up", *options], capture_output=True, check=False)
print(f"expected two refusals; actual {reply=} status={result.returncode} error={result.stderr}")
sys.exit("cgroup" not in str(reply) or result.returncode != 2)
