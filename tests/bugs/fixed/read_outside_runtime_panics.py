"""A read from outside a Tokio runtime works with one replica, and panics with two.

With two ready replicas, a keyless read arms a timer for its hedge. So a program that works starts to panic
when a replica is added. The control has one replica.
"""

import os
import subprocess
import sys
from pathlib import Path

from cluster import Cluster

with Cluster("--replicas", 1 if "--control" in sys.argv else 2).create() as nodes:
    command = [Path(os.environ["DRIVER_DIRECTORY"], "outside_runtime_driver"), nodes.file]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
assert "committed" in result.stdout, result
print(f"status={result.returncode} {result.stderr.strip().splitlines()[:2]}")
sys.exit(result.returncode != 0)
