"""A log node must not append commits to a segment that other local users can reach.

The operator has put back a copy of its directory that was made under the umask 022.
"""

from pathlib import Path

import support
from cluster import Cluster

with Cluster("--replicas", 0, "--shards", 1).create() as nodes:
    assert support.try_commit(nodes)
    nodes.kill_node("log-0")
    (directory,) = Path(nodes.directory).glob("**/log-0/data")
    support.run_shell(f"chmod -R go+rX {directory.parent}")
    nodes.start_node("log-0")
    assert nodes.wait_ready(60) is not None
    mode = directory.stat().st_mode & 0o777
support.exit_with_result(mode == 0o700, f"expected: mode=700; actual: {mode=:o}")
