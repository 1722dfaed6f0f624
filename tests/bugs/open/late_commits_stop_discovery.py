"""A client that reaches only the primary never finds a new replica while its commits are late (PE10).

Each commit that takes over 200 ms asks the discovery task for a search, which restarts its 5 s refresh
timer. With no other node to ask, the search does nothing. So one late commit in every 5 s stops all
refreshes, and the client's reads stay on the primary. Here the log takes 300 ms, the client commits once
every 2 s, and its only replica is replaced. The control has no delay in the log.
"""

# trigger: depends on timing
import subprocess
import sys
import time

from clients_support import get_driver
from cluster import Cluster, wait_until

WAIT_S = 30
delay = [] if "--control" in sys.argv else ["--log-append-delay", "300ms"]

with Cluster("--replicas", 1, *delay, is_supervised=True) as nodes:
    command = [get_driver("clients_driver"), nodes.file, "1000", "stream", "100000", "2000"]
    client = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    assert client.stdout.readline() == "connected\n"
    nodes.check_command("fault", "kill", "replica-0")
    time.sleep(1)
    nodes.check_command("add-replica")
    nodes.load_file()
    members = nodes.connect("primary").check_call("CLUSTER.NODES")
    assert b"replica-1" in [member[0] for member in members], members
    assert wait_until(lambda: nodes.get_admin("replica-1", "/ready"), 30) is not None
    # The client connects to each compute that it knows, and nothing else uses this port.
    found_s = wait_until(lambda: nodes.get_metrics("replica-1")["port_client_connections"], WAIT_S)
    client.kill()
    results = [line.split()[3] for line in client.stdout]
assert set(results) == {"OK"}, results
print(f"commit_count={len(results)} {found_s=} of {WAIT_S=}")
sys.exit(found_s is None or found_s > 10)
