"""A reader that blocks SIGBUS after its first read and its last request dies when the cache's file is truncated.

Only a system call shows the thread's mask, and a hit makes none.
"""

# trigger: depends on timing
import subprocess
import sys

import cluster
import support

PROGRAM = """
import os, signal, sys
from reader_support import POSITION_MIN, attach_reader, read_balance
reader = attach_reader(sys.argv[1], "replica-0", 2000)
assert [read_balance(reader) for _ in range(3)] == [0, 0, 0]
assert read_balance(reader, position=POSITION_MIN) == 0
signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGBUS})
os.truncate(sys.argv[2], 0)
read_balance(reader, position=POSITION_MIN)
"""

with cluster.Cluster("--replicas", 1, "--shards", 1, "--cache-size", "8MiB").create() as nodes:
    (cache_path,) = nodes.list_shared_files("replica-0")
    exit_status = subprocess.run([sys.executable, "-c", PROGRAM, nodes.file, cache_path], timeout=60).returncode
    assert exit_status <= 0, f"{exit_status=}"
    support.exit_with_result(exit_status == 0, f"expected: the read returns; actual: {exit_status=}")
