"""A forked child of a reader that has sent no request keeps the cache of a node whose container has ended.

The thread that unmaps that cache does not survive `fork`, and a child starts its own only in a handshake.
"""

import os
import signal
import tempfile
from pathlib import Path

import cluster
import support
from reader_support import attach_reader


def maps_cache(pid):
    return "-replica-0" in Path(f"/proc/{pid}/maps").read_text()


with cluster.Cluster("--replicas", 1, "--shards", 1, "--set", f"unix_socket_directory={tempfile.mkdtemp()}") as nodes:
    nodes.prefixes["replica-0"] = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"]
    nodes.create()
    assert attach_reader(nodes.file, "replica-0") and maps_cache(os.getpid())
    if (child_pid := os.fork()) == 0:
        signal.pause()
    nodes.kill_node("replica-0")
    assert cluster.wait_until(lambda: not maps_cache(os.getpid()), 30) is not None
    is_mapped = cluster.wait_until(lambda: not maps_cache(child_pid), 2) is None
    os.kill(child_pid, signal.SIGKILL)
    support.exit_with_result(not is_mapped, f"expected: the child unmaps the cache; actual: {is_mapped=}")
