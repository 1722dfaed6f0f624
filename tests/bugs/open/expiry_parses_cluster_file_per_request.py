"""While its node is down, a reader parses the cluster file once for each request that expires, so a non-blocking poll blocks for seconds.

An event loop has 60,000 reads in flight, within the limit of 65,536, with the default timeout of 1 s. The file lists 40 replicas.
With --control, it has 500.
"""

# trigger: depends on timing
import ctypes
import sys
import time
from ctypes import byref, c_size_t, c_uint64, c_void_p
from pathlib import Path

import cluster
import support

REQUEST_COUNT = 500 if "--control" in sys.argv else 60_000
LATEST, MAX_SECONDS = 1, 3
library = ctypes.CDLL(str(Path(cluster.BINARY).with_name("libporthold_ffi.so")))
with cluster.Cluster("--replicas", 40, "--shards", 1) as nodes:
    for name in [*nodes.logs, *nodes.pages, "primary", "replica-0"]:
        nodes.start_node(name, "--create")
    reader, snapshot, request, output, page_lsn = c_void_p(), c_uint64(), c_uint64(), c_uint64(), c_uint64()
    assert library.porthold_attach(nodes.file.encode(), b"replica-0", None, byref(reader)) == 0
    assert library.porthold_take_snapshot(reader, None, LATEST, c_uint64(0), byref(snapshot)) == 0
    nodes.kill_node("replica-0")
    page_slice = (c_uint64 * 2)(7, 8 << 32)
    buffers = [c_size_t(1), byref(output), c_size_t(8), byref(page_lsn)]
    for _ in range(REQUEST_COUNT):
        assert library.porthold_start_read(reader, snapshot, page_slice, *buffers, byref(request)) == 0
    started_at, longest_poll_seconds, finished_count = time.monotonic(), 0, 0
    while finished_count < REQUEST_COUNT:
        poll_started_at = time.monotonic()
        assert library.porthold_poll_completion(reader, 0, byref(request)) == 0
        longest_poll_seconds = max(longest_poll_seconds, time.monotonic() - poll_started_at)
        if request.value:
            assert library.porthold_finish_read(reader, request, *buffers) != 0
            finished_count += 1
    total_seconds = time.monotonic() - started_at
    message = f"expected: every read ends after about 1 s; actual: {total_seconds=:.1f} {longest_poll_seconds=:.1f}"
    support.exit_with_result(total_seconds < MAX_SECONDS, message)
