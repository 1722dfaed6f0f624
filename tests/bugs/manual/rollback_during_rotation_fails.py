"""Before `finalize`, a node must be able to roll back to the previous release.

With --control, no rotation has begun. OLD_PORTHOLD_BIN is the binary of 0.5.0.
"""

import os
import sys
import time
from pathlib import Path

import cluster
import support

new_binary, old_binary = cluster.BINARY, os.environ["OLD_PORTHOLD_BIN"]
cluster.BINARY = old_binary
with cluster.Cluster(
    "--replicas", 1, "--shards", 1, "--secure", "--cache-size", "64MiB"
).create() as nodes:
    cluster.BINARY = new_binary
    nodes.kill_node("replica-0", 15)
    nodes.start_node("replica-0")
    assert nodes.wait_ready(15) is not None
    if "--control" not in sys.argv:
        nodes.check_command("credentials", "--rotate", "prepare")
        time.sleep(2)
    cluster.BINARY = old_binary
    nodes.kill_node("replica-0", 15)
    nodes.start_node("replica-0")
    is_ready = nodes.wait_ready(8) is not None
    last_line = Path(nodes.directory, "replica-0.log").read_text().splitlines()[-1]
support.exit_with_result(is_ready, f"{is_ready=} {last_line=}")
