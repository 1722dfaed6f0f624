"""`remove-replica` must refuse a promoted replica that is stopped, since nothing would replace it."""

import sys

from cluster import Cluster

with Cluster("--replicas", 1, is_supervised=True) as nodes:
    nodes.check_command("promote", "replica-0")
    nodes.check_command("fault", "kill", "replica-0")
    status, output = nodes.run_command("remove-replica", "replica-0", timeout=120)
print(f"expected status=2; actual {status=} {output}")
sys.exit(status != 2)
