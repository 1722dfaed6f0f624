"""A process that followed a cluster's move sends it the commits of a copy at its old addresses.

The connection to the copy opens 4 s before the copy's nodes start.
With --control, the connection to the original is closed before the copy is opened.
"""

import shutil
import signal
import threading
import time
from copy import deepcopy
from pathlib import Path

from cluster import Cluster
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services
from support import execute_in_process, kill_nodes, mark_restored, start_nodes, start_sqlite_process


def count_rows(nodes):
    with start_sqlite_process(f"file:bank?vfs=porthold&cluster={nodes.file}") as process:
        return execute_in_process(process, "SELECT count(*) FROM accounts")


def move_node(nodes, name):
    nodes.kill_node(name, signal.SIGTERM)
    path = Path(nodes.file)
    for key in ("address", "admin_address"):
        old_address = nodes.nodes[name][key]
        nodes.nodes[name][key] = old_address.replace("127.0.0.1", "127.0.0.2")
        path.write_text(path.read_text().replace(old_address, nodes.nodes[name][key]))
    for other_name in nodes.processes:
        nodes.signal_node(other_name, signal.SIGHUP)
    nodes.start_node(name)
    assert nodes.wait_ready(30) is not None, nodes.list_unready()
    # An embedded compute polls for addresses every 5 s.
    time.sleep(6)


def main():
    with start_services() as original, Cluster("--replicas", 0, "--no-primary") as copy:
        connection = connect_database(original.file)
        connection.executescript("CREATE TABLE accounts (id); INSERT INTO accounts VALUES (1), (2)")
        connection.close()
        kill_nodes(original, original.nodes)
        shutil.copytree(original.directory, copy.directory, dirs_exist_ok=True)
        copy.config, copy.nodes = deepcopy((original.config, original.nodes))
        mark_restored(copy)
        start_nodes(original, original.nodes)
        assert original.wait_ready(30) is not None, original.list_unready()
        reader = connect_database(original.file, "consistency=latest")
        for name in original.nodes:
            move_node(original, name)
        assert reader.execute("SELECT count(*) FROM accounts").fetchall() == [(2,)]
        if IS_CONTROL:
            reader.close()
        threading.Timer(4, start_nodes, (copy, copy.nodes)).start()
        connection = connect_database(copy.file, "role=primary&takeover=1&timeout_ms=20000")
        assert copy.wait_ready(30) is not None, copy.list_unready()
        connection.execute("DELETE FROM accounts")
        counts = count_rows(original), count_rows(copy)
    print(
        "expected: after a DELETE on the copy, the original has 2 rows and the copy 0; "
        f"actual: original={counts[0]}, copy={counts[1]}"
    )
    return int(counts != ("[(2,)]", "[(0,)]"))


run_main(main)
