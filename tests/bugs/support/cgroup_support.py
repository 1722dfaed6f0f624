"""One new cgroup v1 memory group for each node, below the caller's own group."""

import contextlib
import os
import re
import time
import uuid
from pathlib import Path

from flood_support import compute_memory_rule


class MemoryGroup:
    def __init__(self):
        parent = re.search(r":memory:(.*)", Path("/proc/self/cgroup").read_text())[1]
        self.path = Path(f"/sys/fs/cgroup/memory{parent}/porthold-{uuid.uuid4().hex[:8]}")
        self.path.mkdir()
        self.prefix = ["sh", "-c", f'echo $$ > {self.path}/cgroup.procs && exec "$@"', "sh"]

    def set_limit(self, limit_bytes):
        """Version 1 counts socket memory apart from other memory, so each gets all of `limit_bytes`."""
        self.limit_bytes = limit_bytes
        for name in ("memory.limit_in_bytes", "memory.kmem.tcp.limit_in_bytes"):
            (self.path / name).write_text(str(limit_bytes))

    def read_usage(self):
        """Returns the bytes other than page cache and sockets, and the bytes of sockets."""
        statistics = dict(
            line.split() for line in (self.path / "memory.stat").read_text().splitlines()
        )
        kernel_bytes = int((self.path / "memory.kmem.usage_in_bytes").read_text())
        socket_bytes = int((self.path / "memory.kmem.tcp.usage_in_bytes").read_text())
        return int(statistics["rss"]) + int(statistics["shmem"]) + kernel_bytes, socket_bytes

    def remove(self):
        for _ in range(50):
            with contextlib.suppress(OSError):
                return self.path.rmdir()
            time.sleep(0.1)
        print(f"cannot remove path={self.path}")


@contextlib.contextmanager
def limit_nodes(nodes, change_count):
    """Yields the group of each node. Start the nodes inside the block."""
    groups = {}
    try:
        for name, node in nodes.nodes.items():
            groups[name] = MemoryGroup()
            groups[name].set_limit(compute_memory_rule(node["role"], True, change_count))
            nodes.prefixes[name] = [*groups[name].prefix, *nodes.prefixes.get(name, [])]
        yield groups
    finally:
        for name in list(nodes.processes):
            nodes.kill_node(name)
        for path in nodes.list_shared_files():
            os.unlink(path)
        for group in groups.values():
            group.remove()
