"""A replaced page node that starts while the log is down accepts another `fill_seed`, and serves wrong balances.

Only its own copy of the cluster file differs. With --create-option the log stays up, and the node
starts with --create. With --control the copy is not edited.
"""

import shutil
import sys
import time
from pathlib import Path

import cluster
import support

with cluster.Cluster("--replicas", 0, "--fill-seed", 1) as nodes:
    nodes.create()
    support.call_with_retry(nodes, "primary", "TXN.COMMIT", "first", "WRITE", 5, 0, "x")
    expected = support.read_number(nodes, "primary", 5)
    assert isinstance(expected, int)
    uses_create = "--create-option" in sys.argv
    support.kill_nodes(nodes, ["page-0"] if uses_create else nodes.nodes)
    shutil.rmtree(f"{nodes.directory}/page-0")
    original_file, copy = nodes.file, Path(nodes.directory, "copy.toml")
    text = Path(original_file).read_text()
    assert "fill_seed = 1" in text
    copy.write_text(text if "--control" in sys.argv else text.replace("seed = 1", "seed = 2"))
    nodes.file = str(copy)
    nodes.start_node("page-0", *["--create"] * uses_create)
    time.sleep(3)
    nodes.file = original_file
    support.start_nodes(nodes, [name for name in nodes.nodes if name not in nodes.processes])
    nodes.wait_ready(10)
    support.kill_nodes(nodes, ["page-1", "primary"])
    nodes.start_node("primary", "--cold")
    actual = support.call_with_retry(
        nodes, "primary", "PAGE.READ", "FORMAT", "I64", 5, 0, 8, timeout=8
    )
    actual = int(actual[1][1]) if isinstance(actual, list) else actual[:80]
print(f"expected {expected} or an error; {actual=}")
sys.exit(isinstance(actual, int) and actual != expected)
