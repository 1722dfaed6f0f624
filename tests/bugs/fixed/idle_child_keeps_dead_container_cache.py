"""No forked child of a reader keeps the cache of a node whose container has ended, whether or not it has read."""

import os
import signal
import tempfile
from pathlib import Path

import cluster
import support
from reader_support import attach_reader, read_balance


def maps_cache(pid):
    return "-replica-0" in Path(f"/proc/{pid}/maps").read_text()


def start_idle_child(reads_page):
    status_input, status_output = os.pipe()
    if (pid := os.fork()) == 0:
        is_ready = not reads_page or (read_balance(reader) == 0 and maps_cache(os.getpid()))
        os.write(status_output, bytes([is_ready]))
        signal.pause()
    os.close(status_output)
    assert os.read(status_input, 1) == b"\1", "the child cannot read"
    return pid


with cluster.Cluster("--replicas", 1, "--shards", 1, "--set", f"unix_socket_directory={tempfile.mkdtemp()}") as nodes:
    nodes.prefixes["replica-0"] = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"]
    nodes.create()
    reader = attach_reader(nodes.file, "replica-0")
    assert read_balance(reader) == 0
    child_pids = [start_idle_child(reads_page) for reads_page in (False, True)]
    assert maps_cache(os.getpid())
    nodes.kill_node("replica-0")
    is_mapped = cluster.wait_until(lambda: not any(map(maps_cache, [os.getpid(), *child_pids])), 30) is None
    for pid in child_pids:
        os.kill(pid, signal.SIGKILL)
    support.exit_with_result(not is_mapped, f"expected: every process unmaps the cache; actual: {is_mapped=}")
