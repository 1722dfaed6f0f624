"""`up --replicas 1` removes a promoted replica, and then waits 300 s for a primary and fails (D3, D6).

With --control, the promoted replica is the one that remains.
"""

import subprocess
import sys

from local_cluster import Cluster, Connection, get_binary, read_integer

with Cluster(get_binary(), "--replicas", "2") as cluster:
    Connection(cluster.addresses["primary"]).call("TXN.COMMIT", "first", "ADD", 1, 0, 100)
    cluster.run_command("promote", "replica-0" if "--control" in sys.argv else "replica-1")
    cluster.run_command("down")
    command = [cluster.binary, "up", "--detach", "--dir", cluster.directory, "--replicas", "1"]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=20, check=False)
        status = result.returncode
    except subprocess.TimeoutExpired:
        status = None
    if status == 0:
        assert read_integer(cluster.addresses["primary"], 1) == 100
print(f"expected status 0 or 2 from up within 20 s; actual status={status}")
sys.exit(status not in (0, 2))
