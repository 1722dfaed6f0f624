"""A reader that locks the read-only descriptor of the cache's file keeps the node's next process out of shared memory.

With --control, the reader takes no lock.
"""

import fcntl
import sys

from cluster import Cluster

with Cluster("--replicas", 0).create() as nodes:
    [cache_path] = nodes.list_shared_files("primary")
    # The handshake gives a reader a descriptor with the same access.
    with open(cache_path, "rb") as cache_file:
        nodes.kill_node("primary")
        if "--control" not in sys.argv:
            fcntl.flock(cache_file, fcntl.LOCK_SH)
        nodes.start_node("primary")
        assert nodes.wait_ready(60) is not None, nodes.list_unready()
        is_private = bool(nodes.search_logs("the cache will not survive a restart"))
print(f"expected: is_private=False; actual: {is_private=}")
sys.exit(is_private)
