"""`timeout_ms = 0` means the default in `porthold_options`, but `porthold_set_timeout(reader, 0)` succeeds and fails every later request.

With --control, the timeout is 1,000 ms.
"""

# trigger: depends on timing
import ctypes
import sys
from ctypes import byref, c_uint64, c_void_p
from pathlib import Path

import cluster
import support

OK, INVALID, LATEST = 0, 1, 1
library = ctypes.CDLL(str(Path(cluster.BINARY).with_name("libporthold_ffi.so")))
with cluster.Cluster("--replicas", 0, "--shards", 1, "--cache-size", "8MiB").create() as nodes:
    reader = c_void_p()
    assert library.porthold_attach(nodes.file.encode(), b"primary", None, byref(reader)) == OK
    set_status = library.porthold_set_timeout(reader, 1000 if "--control" in sys.argv else 0)
    statuses = {library.porthold_take_snapshot(reader, None, LATEST, c_uint64(0), byref(c_uint64())) for _ in range(5)}
    support.exit_with_result(set_status == INVALID or statuses == {OK}, f"expected: 0 is refused or means the default; actual: {set_status=} {statuses=}")
