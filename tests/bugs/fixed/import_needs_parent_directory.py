"""`import --dir a/b` fails with a bare ENOENT if `a` is missing, although a missing DIR is created (X5, D2).

With --control the parent exists.
"""

import subprocess
import sys
from pathlib import Path

import cluster

with cluster.Cluster("--replicas", 0) as source:
    backup, target = f"{source.directory}/backup", Path(source.directory, "restores/monday")
    assert source.create().run_command("export", backup)[0] == 0
    if "--control" in sys.argv:
        target.parent.mkdir()
    command = [cluster.BINARY, "import", backup, "--dir", target]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
print(f"expected status=0; actual status={result.returncode} {result.stderr.strip()}")
sys.exit(result.returncode != 0)
