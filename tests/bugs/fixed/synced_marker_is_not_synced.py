"""A log node must sync its `synced` file after a commit, on a thread that no commit waits for.

Otherwise, after a power loss, damage to that commit looks like a torn write.
"""

import subprocess
import sys
from pathlib import Path

import cluster
import support

with cluster.Cluster("--replicas", 0) as nodes:
    pid = nodes.create().processes["log-0"].pid
    assert cluster.wait_until(lambda: nodes.get_admin("log-0", "/ready"), 60) is not None
    trace, marker = Path(nodes.directory, "trace"), Path(nodes.directory, "log-0/data/synced")
    options = ["-f", "-o", trace, "-P", marker, "-e", "trace=fdatasync", "-p", str(pid)]
    tracer = subprocess.Popen(["strace", *options], stderr=subprocess.PIPE)
    assert b"attached" in tracer.stderr.readline()
    lsn = support.call_with_retry(nodes, "primary", "TXN.COMMIT", "payment", "ADD", 1, 0, 1)
    assert isinstance(lsn, int), lsn

    def list_syncing_threads():
        ids = {line.split()[0] for line in trace.read_text().splitlines() if "fdatasync" in line}
        return [Path(f"/proc/{pid}/task/{thread_id}/comm").read_text().strip() for thread_id in ids]

    cluster.wait_until(list_syncing_threads, 10)
    thread_names = list_syncing_threads()
    tracer.kill()
print(f"expected: a sync outside log-writer; actual: {thread_names=}")
sys.exit(not thread_names or "log-writer" in thread_names)
