"""`mark-restored` must sync every file and directory of a copy, or a power loss leaves it damaged."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

from cluster import BINARY, Cluster, wait_until
from log_support import write_log
from support import create_incarnation, kill_nodes

with Cluster("--replicas", 0, "--shards", 1, "--cache-size", "8MiB").create() as nodes:
    root = Path(nodes.directory).resolve()
    # More than half a segment, so that log-0 saves a file of commit ids.
    write_log(nodes, 34)
    assert wait_until(lambda: any(root.glob("log-0/data/*.ids")), 60) is not None, "no id file"
    kill_nodes(nodes, nodes.nodes)
    create_incarnation(nodes)
    directory, trace = shutil.copytree(root / "log-0", root / "copy"), root / "trace"
    paths = {str(path) for path in [root, directory, *directory.rglob("*")]}
    options = ["-f", "-y", "-e", "trace=fsync,fdatasync", "-o", trace]
    subprocess.run(["strace", *options, BINARY, "mark-restored", directory], check=True)
    synced = set(re.findall(r"f(?:data)?sync\(\d+<([^>]+)>", trace.read_text()))
    unsynced = sorted(str(Path(path).relative_to(root)) for path in paths - synced)
print(f"expected every path to be synced; actual {unsynced=}")
sys.exit(bool(unsynced))
