"""A `primary` node that starts together with the log stays a replica if the last writer was embedded.

That writer has closed, but a new log leader reports every writer as active for a second. A loaded
machine can delay the node's first status past that second, which hides the bug.

--control: the node starts 2 s after the log is ready.
"""

import os
import signal
import time

from cluster import Cluster
from sqlite_support import IS_CONTROL, connect_database, run_main
from support import call_with_retry, start_nodes


def main():
    os.environ["STRESS_DIRECTORY"] = "/dev/shm"
    with Cluster("--replicas", 0, "--cache-size", "8MiB") as nodes:
        nodes.create()
        nodes.kill_node("primary", signal.SIGTERM)
        connect_database(nodes.file, "role=primary&timeout_ms=60000").close()
        for name in nodes.logs:
            nodes.kill_node(name, signal.SIGTERM)
        if IS_CONTROL:
            start_nodes(nodes, nodes.logs)
            connect_database(nodes.file, "timeout_ms=60000").close()
            time.sleep(2)
            nodes.start_node("primary")
        else:
            start_nodes(nodes, ["primary", *nodes.logs])
        assert nodes.wait_ready(60) is not None, nodes.list_unready()
        reply = call_with_retry(nodes, "primary", "TXN.COMMIT", "a", "ADD", 9, 0, 1, timeout=15)
    print(f"expected: the only compute commits; actual: {reply=}")
    return int(not isinstance(reply, int))


run_main(main)
