"""After `skip_to` below its visible LSN, a `Cache` must not show part of an unpublished transaction.

With --control, the cache's visible LSN is below the restored log's end.
"""

import subprocess
import sys
import tempfile

from clients_support import build_driver

with tempfile.TemporaryDirectory() as directory:
    program = build_driver(directory, "cache_transaction_host", ("porthold-cache", "porthold-core"))
    visible_lsn = 7 if "--control" in sys.argv else 10
    output = subprocess.check_output([program, str(visible_lsn)], text=True).strip()
print(f"expected: total=Ok(100), or an error; actual: {output}")
sys.exit(output.startswith("total=Ok") and output != "total=Ok(100)")
