"""A snapshot of a `Cache` that is open across a restore must not read both histories.

With --control, the new epoch continues the snapshot's history.
"""

import subprocess
import sys
import tempfile

from clients_support import build_driver

with tempfile.TemporaryDirectory() as directory:
    program = build_driver(directory, "cache_snapshot_host", ("porthold-cache", "porthold-core"))
    output = subprocess.check_output([program, *sys.argv[1:]], text=True).strip()
print(f"expected: total=Ok(100), or an error; actual: {output}")
sys.exit(output.startswith("total=Ok") and output != "total=Ok(100)")
