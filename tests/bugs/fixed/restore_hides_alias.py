"""After a restore, a new connection in the primary's process must see every acknowledged commit.

The primary opens a cluster file with `localhost`, and readers open one with `127.0.0.1`. One reader
from before the restore is still open. With --control, the nodes only restart.
"""

from pathlib import Path

from restore_support import start_cluster
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services
from support import copy_directories, copy_incarnation, kill_nodes, mark_restored

COMMIT_COUNT = 50


def main():
    with start_services("--log-stream-delay", "200ms") as nodes:
        path = Path(nodes.directory, "application.toml")
        path.write_text(Path(nodes.file).read_text().replace("127.0.0.1", "localhost"))
        writer = connect_database(path)
        writer.execute("CREATE TABLE counter AS SELECT 0 AS value")
        writer.close()
        kill_nodes(nodes, nodes.nodes)
        copy_directories(nodes, nodes.nodes, ".", "copy")
        start_cluster(nodes, nodes.nodes)

        old_reader = connect_database(nodes.file, "role=replica")
        writer = connect_database(path, "role=primary&takeover=1")
        writer.execute("UPDATE counter SET value = -1")
        assert old_reader.execute("SELECT value FROM counter").fetchall() == [(-1,)]
        writer.close()
        kill_nodes(nodes, nodes.nodes)
        if not IS_CONTROL:
            copy_directories(nodes, nodes.nodes, "copy", ".")
            mark_restored(nodes)
            copy_incarnation(nodes, path)
        start_cluster(nodes, nodes.nodes)

        writer = connect_database(path, "role=primary&takeover=1")
        reader = connect_database(nodes.file, "role=replica")
        stale_count = 0
        for value in range(1, COMMIT_COUNT + 1):
            writer.execute("UPDATE counter SET value = ?", [value])
            stale_count += reader.execute("SELECT value FROM counter").fetchall() != [(value,)]
    print(f"expected: no stale read of {COMMIT_COUNT}; actual: {stale_count=}")
    return int(stale_count > 0)


run_main(main)
