"""A process that has a database open must not send it the commits of its unmarked copy.

The copy runs at other addresses, and has the same database id and incarnation.
"""

import shutil
from pathlib import Path

import cluster
from sqlite_support import connect_database, run_main, start_services
from support import kill_nodes, start_nodes


def main():
    with start_services() as original, cluster.Cluster("--replicas", 0, "--no-primary") as copy:
        connection = connect_database(original.file)
        connection.execute("CREATE TABLE accounts AS SELECT 1 AS id")
        connection.close()
        kill_nodes(original, original.nodes)
        for name in copy.nodes:
            shutil.copytree(f"{original.directory}/{name}", f"{copy.directory}/{name}")
        path = Path(copy.file)
        path.write_text(path.read_text().replace(copy.config["database"], original.config["database"]))
        for nodes in (original, copy):
            start_nodes(nodes, nodes.nodes)
            assert nodes.wait_ready(60) is not None
        connection = connect_database(original.file, "role=primary&takeover=1")
        connect_database(copy.file, "role=primary&takeover=1").execute("DELETE FROM accounts")
        (row_count,) = connection.execute("SELECT count(*) FROM accounts").fetchone()
    print(f"expected: row_count=1 in the original; actual: {row_count=}")
    return int(row_count != 1)


run_main(main)
