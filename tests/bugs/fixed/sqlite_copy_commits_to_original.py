"""A process that has a database open must not send the commits of its restored copy to it.

The copy has its own addresses and is marked as restored. With --control, the connection to the
original is closed before the copy is opened.
"""

import shutil

from cluster import Cluster
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services
from support import execute_in_process, kill_nodes, mark_restored, start_nodes, start_sqlite_process


def restore_copy(original, copy):
    with open(copy.file) as file:
        text = file.read().replace(copy.config["database"], original.config["database"])
    with open(copy.file, "w") as file:
        file.write(text)
    copy.config["database"] = original.config["database"]
    for name in original.nodes:
        shutil.copytree(f"{original.directory}/{name}", f"{copy.directory}/{name}")
    mark_restored(copy)


def count_rows(nodes):
    with start_sqlite_process(f"file:bank?vfs=porthold&cluster={nodes.file}") as process:
        return execute_in_process(process, "SELECT count(*) FROM accounts")


def main():
    with start_services() as original, Cluster("--replicas", 0, "--no-primary") as copy:
        connection = connect_database(original.file)
        connection.executescript("CREATE TABLE accounts (id); INSERT INTO accounts VALUES (1), (2)")
        connection.close()
        kill_nodes(original, original.nodes)
        restore_copy(original, copy)
        for nodes in (original, copy):
            start_nodes(nodes, nodes.nodes)
            assert nodes.wait_ready(30) is not None, nodes.list_unready()
        reader = connect_database(original.file, "role=replica")
        assert reader.execute("SELECT count(*) FROM accounts").fetchall() == [(2,)]
        if IS_CONTROL:
            reader.close()
        writer = connect_database(copy.file, "role=primary&takeover=1")
        writer.execute("DELETE FROM accounts")
        counts = count_rows(original), count_rows(copy)
    print(
        "expected: after a DELETE on the copy, the original has 2 rows and the copy 0; "
        f"actual: original={counts[0]}, copy={counts[1]}"
    )
    return int(counts != ("[(2,)]", "[(0,)]"))


run_main(main)
