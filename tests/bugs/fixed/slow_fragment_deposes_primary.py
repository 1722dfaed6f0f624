"""A running primary loses its role while it sends a commit of 400 kB at 30 kB/s.

With --control, it sends 300 kB/s.
"""

# cores: 4
import os
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from log_support import create_page_commit

OPTIONS = ["--no-tls", "--replicas", 1, "--shards", 1, "--cache-size", "64MiB"]

os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with Cluster(*OPTIONS, has_network=True) as nodes:
    path = Path(nodes.file)
    path.write_text(path.read_text().replace('"replica-0"', '"replica-0"\ncandidate = true'))
    nodes.create()
    if nodes.find_primary() != "primary":
        status, output = nodes.run_command("promote", "primary")
        assert status == 0, f"{output=}"
    nodes.network.set_egress_rate("primary", 2400 if "--control" in sys.argv else 240)
    connection = nodes.connect("primary", 60)
    connection.send_commands([create_page_commit(0, 50, 60000)])
    has_lost_role = wait_until(lambda: nodes.get_admin("replica-0", "/primary"), 15) is not None
print(f"expected: has_lost_role=False; actual: {has_lost_role=}")
sys.exit(has_lost_role)
