"""A reader that locked the read-only descriptor of the cache's file kept the node's next process out of shared memory."""

import fcntl
import os
import sys

from cluster import Cluster

with Cluster("--replicas", 0).create() as nodes:
    [cache_path] = nodes.list_shared_files("primary")
    # The handshake gives a reader a descriptor with the same access.
    with open(cache_path, "rb") as cache_file:
        nodes.kill_node("primary")
        fcntl.flock(cache_file, fcntl.LOCK_SH)
        nodes.start_node("primary")
        assert nodes.wait_ready(60) is not None, nodes.list_unready()
        is_private = bool(nodes.search_logs("the cache will not survive a restart"))
        is_replaced = not os.path.samestat(os.fstat(cache_file.fileno()), os.stat(cache_path))
print(f"expected: is_private=False is_replaced=False; actual: {is_private=} {is_replaced=}")
sys.exit(is_private or is_replaced)
