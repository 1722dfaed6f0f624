"""A restored copy at a stopped node's address makes a SQLite process take the original for the copy.

A DELETE through the copy's cluster file then empties the original's table.
With --control, the copy reuses no address.
"""

import shutil
import time
from pathlib import Path

from cluster import Cluster
from sqlite_support import IS_CONTROL, connect_database, pause_nodes, run_main, start_services
from support import execute_in_process, mark_restored, start_nodes, start_sqlite_process

# A compute asks one of the five nodes for its addresses every 5 s.
POLL_CYCLE_S = 25


def restore_copy(original, copy):
    with pause_nodes(original, original.nodes):
        for name in original.nodes:
            shutil.copytree(f"{original.directory}/{name}", f"{copy.directory}/{name}")
    original.kill_node("page-0")
    text = Path(copy.file).read_text().replace(copy.config["database"], original.config["database"])
    if not IS_CONTROL:
        for key in ("address", "admin_address"):
            text = text.replace(copy.nodes["page-0"][key], original.nodes["page-0"][key])
        copy.nodes["page-0"] = original.nodes["page-0"]
    Path(copy.file).write_text(text)
    mark_restored(copy)
    start_nodes(copy, copy.nodes)
    assert copy.wait_ready(30) is not None, copy.list_unready()


def count_rows(nodes):
    with start_sqlite_process(f"file:bank?vfs=porthold&cluster={nodes.file}") as process:
        return execute_in_process(process, "SELECT count(*) FROM accounts")


def main():
    with start_services() as original, Cluster("--replicas", 0, "--no-primary") as copy:
        connection = connect_database(original.file)
        connection.executescript("CREATE TABLE accounts (id); INSERT INTO accounts VALUES (1), (2)")
        restore_copy(original, copy)
        time.sleep(POLL_CYCLE_S + 5)
        connect_database(copy.file, "role=primary&takeover=1").execute("DELETE FROM accounts")
        counts = count_rows(original), count_rows(copy)
    print(f"expected: original=[(2,)] copy=[(0,)]; actual: original={counts[0]} copy={counts[1]}")
    return int(counts != ("[(2,)]", "[(0,)]"))


run_main(main)
