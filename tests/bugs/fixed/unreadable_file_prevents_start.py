"""A log node whose manifest gives EIO exits at every start, instead of rebuilding its disk.

With --page, the same for a page node's `identity` file. With --control, the file has a flipped bit instead.
"""

import sys

import cluster
from pages_support import IS_CONTROL, commit_operations, flip_bit

name, file = ("page-0", "identity") if "--page" in sys.argv else ("log-0", "data/manifest")
with cluster.Cluster("--replicas", 0) as nodes:
    commit_operations(nodes.create(), "ADD", 7, 0, 100)
    nodes.kill_node(name)
    path = f"{nodes.directory}/{name}/{file}"
    if IS_CONTROL:
        flip_bit(path, 34)
    else:
        options = ["-D", "-f", "-qq", "-P", path, "-e", "trace=read"]
        nodes.prefixes[name] = ["strace", *options, "-e", "inject=read:error=EIO"]
    nodes.start_node(name)
    process = nodes.processes[name]
    elapsed = cluster.wait_until(lambda: process.poll() or nodes.get_admin(name, "/ready"), 60)
    assert elapsed is not None, f"{name=} neither exited nor became ready"
    status, errors = process.poll(), nodes.search_logs("^error:")
print(f"expected: status=None; actual: {status=} {errors=}")
sys.exit(status is not None)
