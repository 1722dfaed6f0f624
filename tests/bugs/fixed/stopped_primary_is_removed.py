"""`remove-replica` must refuse a promoted replica that is stopped, since nothing would replace it."""

import subprocess
import sys

from local_cluster import Cluster, get_binary

with Cluster(get_binary(), "--replicas", "1") as cluster:
    cluster.run_command("promote", "replica-0")
    cluster.run_command("fault", "kill", "replica-0")
    command = [cluster.binary, "remove-replica", "replica-0", "--dir", cluster.directory]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
print(f"expected status=2; actual status={result.returncode} {result.stderr.strip()}")
sys.exit(result.returncode != 2)
