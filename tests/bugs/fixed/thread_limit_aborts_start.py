"""No limit on threads aborts a node as it starts, or an application as it opens an embedded compute, with TLS.

The limit rises by one until each succeeds.
"""

# cores: 2
import multiprocessing
import os
import resource
import signal
import sqlite3
import subprocess
import sys

from cluster import wait_until
from sqlite_support import connect_database
from support import load_extension
from thread_limit_support import USER_ID, create_unprivileged_cluster

MAX_THREAD_COUNT = 200
REFUSED_STATUS = 3


def count_user_threads():
    return len(subprocess.run(["ps", "-L", "-u", str(USER_ID), "-o", "lwp="], capture_output=True).stdout.split())


def write_embedded_database(cluster_file, thread_limit):
    os.setuid(USER_ID)
    resource.setrlimit(resource.RLIMIT_NPROC, (thread_limit, thread_limit))
    try:
        connection = connect_database(cluster_file, "role=primary&takeover=1")
        connection.execute("CREATE TABLE IF NOT EXISTS payments (amount)")
        connection.close()
    except sqlite3.OperationalError:
        sys.exit(REFUSED_STATUS)


def start_at_each_limit(name):
    """Returns the exit statuses."""
    statuses = []
    nodes.kill_node(name)
    for thread_count in range(1, MAX_THREAD_COUNT):
        nodes.prefixes[name] = ["prlimit", f"--nproc={count_user_threads() + thread_count}"]
        nodes.start_node(name)
        process = nodes.processes[name]
        wait_until(lambda process=process: process.poll() is not None or nodes.get_states()[name] == "running", 2)
        is_running = process.poll() is None and nodes.get_states()[name] == "running"
        statuses.append(nodes.kill_node(name, signal.SIGTERM))
        if is_running:
            break
    nodes.prefixes[name] = []
    nodes.start_node(name)
    assert nodes.wait_ready(60) is not None
    return statuses


def open_at_each_limit():
    statuses = []
    while 0 not in statuses and len(statuses) < MAX_THREAD_COUNT:
        arguments = nodes.file, count_user_threads() + len(statuses) + 1
        process = multiprocessing.Process(target=write_embedded_database, args=arguments)
        process.start()
        process.join()
        statuses.append(process.exitcode)
    return statuses


load_extension()
with create_unprivileged_cluster("--replicas", 1, "--cache-size", "8MiB", "--secure") as nodes:
    statuses = {name: start_at_each_limit(name) for name in ("log-0", "page-0", "replica-0", "primary")}
    statuses["embedded"] = open_at_each_limit()
    panic_lines = nodes.search_logs("panicked")
print(f"expected: no abort; actual: {panic_lines=} {statuses=}")
sys.exit(bool(panic_lines) or any(-signal.SIGABRT in values or values[-1] != 0 for values in statuses.values()))
