"""An alias that opens before its process's compute has heard of a restore gets a second compute.

If that compute is used again, its readers miss the alias's commits.
A proxy delays its reconnection until the alias has opened, or has probed the log through the proxy.
With --control, the nodes only restart.
"""

import os
import threading

from claim_proxy import LogProxy
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services
from support import copy_incarnation, kill_nodes, mark_restored, start_nodes

COMMIT_COUNT = 20
QUERY = "SELECT value FROM counter"


def main():
    is_released = threading.Event()

    def should_delay(data, _is_claim_reply):
        if b"embedded-probe" in data:
            is_released.set()
        return f"embedded-{os.getpid()}-".encode() in data and not is_released.is_set()

    with start_services("--log-stream-delay", "200ms") as nodes:
        writer = connect_database(nodes.file, "role=primary&timeout_ms=30000")
        writer.execute("CREATE TABLE counter AS SELECT 0 AS value")
        writer.close()
        proxy = LogProxy(nodes, "application.toml")
        old_reader = connect_database(proxy.path, "role=replica&timeout_ms=30000")
        proxy.should_delay = should_delay
        proxy.reset_connections()
        kill_nodes(nodes, nodes.nodes)
        if not IS_CONTROL:
            mark_restored(nodes)
            copy_incarnation(nodes, proxy.path)
        start_nodes(nodes, nodes.nodes)
        assert nodes.wait_ready(60) is not None, nodes.list_unready()
        proxy.is_refusing = False
        assert proxy.has_delayed.wait(60), "the open compute did not reconnect"

        writer = connect_database(nodes.file, "role=primary&takeover=1&timeout_ms=30000")
        is_released.set()
        reader = connect_database(proxy.path, "role=replica&timeout_ms=30000")
        stale_count = 0
        for value in range(1, COMMIT_COUNT + 1):
            writer.execute("UPDATE counter SET value = ?", [value])
            stale_count += reader.execute(QUERY).fetchall() != [(value,)]
        old_reader.close()
    print(f"expected: no stale read of {COMMIT_COUNT}; actual: {stale_count=}")
    return int(stale_count > 0)


run_main(main)
