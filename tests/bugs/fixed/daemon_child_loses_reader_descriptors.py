"""In a daemonized child, an inherited reader closes descriptors of the application.

The parent attaches, and asks for the pollable descriptor. The node restarts, so the child also drops the parent's
mapping. The child closes every descriptor, opens its own files under the same numbers, reads, and detaches.
With --control, the child attaches for itself.
"""

import ctypes
import os
import sys

from cluster import Cluster
from reader_support import attach_reader, load_library, read_balance
from restore_support import OPTIONS, send_payment, start_cluster
from support import exit_with_result


def count_lost_descriptors(nodes, reader):
    os.closerange(3, 1024)
    descriptors = [os.open(nodes.file, os.O_RDONLY) for _ in range(32)]
    if "--control" in sys.argv:
        reader = attach_reader(nodes.file, "primary")
    assert read_balance(reader) == 100
    load_library().porthold_detach(reader)
    paths = [os.path.realpath(f"/proc/self/fd/{descriptor}") for descriptor in descriptors]
    return len(paths) - paths.count(os.path.realpath(nodes.file))


with Cluster(*OPTIONS).create() as nodes:
    assert isinstance(send_payment(nodes, "payment", 100), int)
    reader = attach_reader(nodes.file, "primary")
    assert load_library().porthold_get_descriptor(reader, ctypes.byref(ctypes.c_int())) == 0
    nodes.kill_node("primary")
    start_cluster(nodes, ["primary"])
    if not (pid := os.fork()):
        try:
            os._exit(count_lost_descriptors(nodes, reader))
        finally:
            os._exit(255)
    lost_count = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
assert 0 <= lost_count < 255, f"the child failed: status={lost_count}"
exit_with_result(lost_count == 0, f"expected: lost_count=0; actual: {lost_count=}")
