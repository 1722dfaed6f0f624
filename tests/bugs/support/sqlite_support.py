"""Shared by the SQLite repros. PYTHONPATH must contain the directory of cluster.py."""

import contextlib
import os
import shutil
import signal
import sqlite3
import sys
import time
import traceback

import cluster
import support

IS_CONTROL = "--control" in sys.argv


@contextlib.contextmanager
def start_services(*options):
    """Yields a cluster of three log nodes and two page nodes, with no compute."""
    with cluster.Cluster("--replicas", 0, "--no-primary", *options) as nodes:
        for name in nodes.nodes:
            nodes.start_node(name, "--create")
        assert nodes.wait_ready(60) is not None, f"nodes not ready: {nodes.list_unready()}"
        yield nodes


def replace_node(nodes, name):
    nodes.kill_node(name, signal.SIGTERM)
    shutil.rmtree(f"{nodes.directory}/{name}")
    if not IS_CONTROL:
        with open(nodes.file) as file:
            text = file.read()
        for port, key in enumerate(("address", "admin_address"), cluster.find_base_port()):
            text = text.replace(f'"{nodes.nodes[name][key]}"', f'"127.0.0.1:{port}"')
            nodes.nodes[name][key] = f"127.0.0.1:{port}"
        with open(nodes.file, "w") as file:
            file.write(text)
    for other_name in nodes.processes:
        nodes.signal_node(other_name, signal.SIGHUP)
    nodes.start_node(name)
    assert nodes.wait_ready(30) is not None, nodes.list_unready()
    time.sleep(2)


def connect_database(cluster_file, parameters="role=primary", **options):
    uri = f"file:bank?vfs=porthold&cluster={cluster_file}&{parameters}"
    return sqlite3.connect(
        uri, uri=True, **{"isolation_level": None, "check_same_thread": False, **options}
    )


@contextlib.contextmanager
def pause_nodes(nodes, names):
    for name in names:
        nodes.signal_node(name, signal.SIGSTOP)
    try:
        yield
    finally:
        for name in names:
            nodes.signal_node(name, signal.SIGCONT)


def run_main(main):
    """Exits with the result of `main`, or with 2 if it raises."""
    try:
        support.load_extension()
        status = main()
    except Exception:
        traceback.print_exc()
        print("expected: the set-up reaches the trigger; actual: it raised an exception")
        status = 2
    sys.stdout.flush()
    os._exit(status)
