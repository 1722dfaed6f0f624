"""After a diverged lineage and `skip_to`, a `Cache` must not serve a page of the lost history.

With --control, the restored log already ends above the cache's visible LSN.
"""

import subprocess
import sys
import tempfile

from clients_support import build_driver

with tempfile.TemporaryDirectory() as directory:
    program = build_driver(directory, "cache_restore_host", ("porthold-cache", "porthold-core"))
    end_lsn = 11 if "--control" in sys.argv else 8
    output = subprocess.run([program, str(end_lsn)], stdout=subprocess.PIPE, text=True).stdout
assert "before=Ok(1)" in output, f"{output=}"
print(f"expected: after=Ok(2), an error or a panic; actual: {' '.join(output.split())}")
sys.exit("after=Ok(1)" in output)
