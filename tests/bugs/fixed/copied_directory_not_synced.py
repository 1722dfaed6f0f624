"""A log or page node must sync every file and directory of a copy before it serves from it."""

import os
import re
import shutil
import signal
import sys
from pathlib import Path

import cluster
import support

with cluster.Cluster("--replicas", 0) as nodes:
    nodes.create()
    lsn = support.call_with_retry(nodes, "primary", "TXN.COMMIT", "first", "ADD", 1, 0, 100)
    assert isinstance(lsn, int), lsn
    root, unsynced = Path(nodes.directory).resolve(), []
    assert cluster.wait_until(lambda: any(root.glob("page-0/data/*.run")), 30) is not None
    for name in ("log-0", "page-0"):
        nodes.kill_node(name, signal.SIGTERM)
        directory, trace = root / name, root / f"{name}.trace"
        shutil.copytree(directory.rename(root / f"{name}.original"), directory)
        paths = {str(path) for path in [root, directory, *directory.rglob("*")]}
        options = ["-f", "--seccomp-bpf", "-y", "-e", "trace=fsync,fdatasync", "-o", str(trace)]
        nodes.prefixes[name] = ["strace", "-D", *options]
        nodes.start_node(name)
        assert nodes.wait_ready(60) is not None, nodes.list_unready()
        text = trace.read_text()
        synced = set(re.findall(r"f(?:data)?sync\(\d+<([^>]+)>", text))
        unsynced += sorted(os.path.relpath(path, root) for path in paths - synced)
print(f"expected every path to be synced; actual {unsynced=}")
sys.exit(bool(unsynced))
