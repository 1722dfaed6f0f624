"""A connection in the primary's process must see every acknowledged commit, however it names the nodes.

The primary opens a cluster file with `localhost`, and the reader opens an admin port, which
advertises `127.0.0.1`. The log nodes pause for 6 s of that open. With --control, nothing pauses.
"""

import signal
import sqlite3
import threading
from pathlib import Path

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

COMMIT_COUNT = 50


def main():
    with start_services("--log-stream-delay", "50ms") as nodes:
        text, path = Path(nodes.file).read_text(), Path(nodes.directory, "application.toml")
        path.write_text(text.replace("127.0.0.1", "localhost"))
        writer = connect_database(path)
        writer.execute("CREATE TABLE counter AS SELECT 0 AS value")
        address = nodes.nodes[nodes.pages[0]]["admin_address"]
        for name in [] if IS_CONTROL else nodes.logs:
            nodes.signal_node(name, signal.SIGSTOP)
            threading.Timer(6, nodes.signal_node, [name, signal.SIGCONT]).start()
        uri = f"file:bank?vfs=porthold&address={address}&timeout_ms=30000"
        reader = sqlite3.connect(uri, uri=True)
        stale_count = 0
        for value in range(1, COMMIT_COUNT + 1):
            writer.execute("UPDATE counter SET value = ?", [value])
            stale_count += reader.execute("SELECT value FROM counter").fetchall() != [(value,)]
    print(f"expected: no stale read of {COMMIT_COUNT}; actual: {stale_count=}")
    return int(stale_count > 0)


run_main(main)
