"""A seccomp filter that kills on io_uring_setup, as systemd's `SystemCallFilter=` does, ended every compute.

No ring may be created under a filter, with `io_uring = false`, or for clients that use TLS.
"""

import glob
import os
import signal
import sys

from cluster import Cluster

LAUNCHER = """
import ctypes, os, sys
ACTION_ALLOW, ACTION_KILL_PROCESS = 0x7FFF0000, 0x80000000
library = ctypes.CDLL("libseccomp.so.2")
library.seccomp_init.restype = ctypes.c_void_p
context = ctypes.c_void_p(library.seccomp_init(ACTION_ALLOW))
number = library.seccomp_syscall_resolve_name(b"io_uring_setup")
assert library.seccomp_rule_add(context, ctypes.c_uint32(ACTION_KILL_PROCESS), number, 0) == 0
assert library.seccomp_load(context) == 0
os.execv(sys.argv[1], sys.argv[1:])
"""
# Several for each event loop.
CONNECTION_COUNT = 256


def count_rings(process):
    paths = glob.glob(f"/proc/{process.pid}/fd/*")
    return sum("io_uring" in os.path.realpath(path) for path in paths)


def serve_batch(*options, prefix=()):
    """Returns the primary's rings after it has served a batch, and the reasons that it logged for having none."""
    with Cluster("--replicas", 0, *options) as nodes:
        nodes.prefixes = dict.fromkeys(nodes.nodes, prefix)
        nodes.create()
        connections = [nodes.connect("primary") for _ in range(CONNECTION_COUNT)]
        for connection in connections:
            connection.check_call("PING")
        # The requests are all ready when the node resumes.
        nodes.signal_node("primary", signal.SIGSTOP)
        for connection in connections:
            connection.send_commands([["PING"]])
        nodes.signal_node("primary", signal.SIGCONT)
        for connection in connections:
            assert connection.read_reply() == "PONG"
        statuses = {name: process.poll() for name, process in nodes.processes.items()}
        assert set(statuses.values()) == {None}, f"{statuses=}"
        ring_count = count_rings(nodes.processes["primary"])
        # The node writes the rest of its log as it exits.
        nodes.kill_node("primary", signal.SIGTERM)
        return ring_count, "\n".join(nodes.search_logs("serving clients without io_uring"))


ring_count, reasons = serve_batch()
# The machine itself may refuse io_uring.
assert ring_count > 0 or reasons, "a batch did not try to create a ring"
ring_count, reasons = serve_batch(prefix=["prlimit", "--core=0", sys.executable, "-c", LAUNCHER])
assert ring_count == 0 and "seccomp" in reasons, f"{ring_count=} {reasons=}"
ring_count, reasons = serve_batch("--set", "io_uring=false")
assert ring_count == 0 and "io_uring=false" in reasons, f"{ring_count=} {reasons=}"
ring_count, reasons = serve_batch("--secure")
assert ring_count == 0 and not reasons, f"{ring_count=} {reasons=}"
print("no ring under a filter, with io_uring=false or with TLS")
