"""An alias that opens before its process's compute has heard of a restore gets a second compute.

That compute has seen no lost commit, so it continues, and its readers miss the alias's commits.
The open races with its reconnection, so the script repeats. With --control, the nodes only restart.
"""

import time
from pathlib import Path

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services
from support import kill_nodes, mark_restored, start_nodes

COMMIT_COUNT, RESTART_COUNT = 20, 6
QUERY = "SELECT value FROM counter"


def count_stale_reads(nodes, alias_path):
    old_reader = connect_database(nodes.file, "role=replica")
    kill_nodes(nodes, nodes.nodes)
    if not IS_CONTROL:
        mark_restored(nodes)
    time.sleep(3)
    start_nodes(nodes, nodes.nodes)
    writer = connect_database(alias_path, "role=primary&takeover=1&timeout_ms=30000")
    reader = connect_database(nodes.file, "role=replica&timeout_ms=30000")
    stale_count = 0
    for _ in range(COMMIT_COUNT):
        writer.execute("UPDATE counter SET value = value + 1")
        stale_count += reader.execute(QUERY).fetchall() != writer.execute(QUERY).fetchall()
    for connection in (old_reader, reader, writer):
        connection.close()
    return stale_count


def main():
    with start_services("--log-stream-delay", "200ms") as nodes:
        path = Path(nodes.directory, "application.toml")
        path.write_text(Path(nodes.file).read_text().replace("127.0.0.1", "localhost"))
        writer = connect_database(path)
        writer.execute("CREATE TABLE counter AS SELECT 0 AS value")
        writer.close()
        stale_counts = [count_stale_reads(nodes, path) for _ in range(RESTART_COUNT)]
    print(f"expected: no stale read of {COMMIT_COUNT}; actual: {stale_counts=}")
    return int(any(stale_counts))


run_main(main)
