"""Clients with no token that start TLS handshakes and read no reply must not fail over 1% of commits.

Three processes each keep their latest 6,000 connections. With --control, each keeps 500, so the share never fills.
"""
# cores: 6

import collections
import contextlib
import os
import ssl
import sys
import time
import uuid

import flood_support as flood
import support
from cluster import Cluster

CONNECTION_COUNT = 500 if "--control" in sys.argv else 6000


def create_client_hello():
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        nodes.tls_context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="127.0.0.1").do_handshake()
    return output.read()


def send_hellos(address, hello):
    host, number = address.split(":")
    clients = collections.deque(maxlen=CONNECTION_COUNT)
    while True:
        with contextlib.suppress(OSError):
            clients.append(flood.connect_client((host, int(number)), 16384))
            clients[-1].send(hello)


def measure_commits(duration_s):
    """Commits an uncached page 20 ms after each reply, and counts the outcomes."""
    outcomes, end = collections.Counter(), time.monotonic() + duration_s
    while time.monotonic() < end:
        try:
            reply = primary.call("TXN.COMMIT", uuid.uuid4().hex, "ADD", next(flood.UNCACHED_PAGES), 0, 1)
        except OSError as error:
            outcomes[type(error).__name__] += 1
            break
        outcomes["ok" if isinstance(reply, int) else reply.kind] += 1
        time.sleep(0.02)
    return outcomes


cores = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, cores[:-3] or cores)
with Cluster(*flood.CLUSTER_OPTIONS) as nodes:
    for role in ("log", "page", "primary"):
        flood.set_thread_count(nodes, role, 3)
    nodes.create()
    primary = nodes.connect("primary")
    loads = [(nodes.nodes["primary"]["address"], create_client_hello())] * 3
    with flood.run_senders(send_hellos, loads, cores[-3:]):
        outcomes = measure_commits(10)
has_enough_successes = flood.has_enough_successes(outcomes)
support.exit_with_result(has_enough_successes, f"{has_enough_successes=} {dict(outcomes)}")
