"""A running primary loses its role if the log's leader pauses repeatedly during one large commit.

The commit has 24 MB, and the primary sends 2 MB/s. With --control, it sends no commit.
"""

import os
import signal
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from log_support import create_page_commit, split_log_nodes

OPTIONS = ["--no-tls", "--replicas", 1, "--shards", 1, "--cache-size", "64MiB"]
MAX_PAUSE_COUNT = 6


def is_replaced(nodes):
    return bool(nodes.get_admin("replica-0", "/primary"))


os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with Cluster(*OPTIONS, has_network=True) as nodes:
    path = Path(nodes.file)
    path.write_text(path.read_text().replace('"replica-0"', '"replica-0"\ncandidate = true'))
    nodes.create()
    if nodes.find_primary() != "primary":
        status, output = nodes.run_command("promote", "primary")
        assert status == 0, f"{output=}"
    nodes.network.set_egress_rate("primary", 16000)
    connection, pause_count = nodes.connect("primary", 60), 0
    if "--control" not in sys.argv:
        connection.send_commands([create_page_commit(0, 3000, 60000)])
    while pause_count < MAX_PAUSE_COUNT and wait_until(lambda: is_replaced(nodes), 2) is None:
        leader = split_log_nodes(nodes)[0]
        nodes.signal_node(leader, signal.SIGSTOP)
        wait_until(lambda: is_replaced(nodes), 4)
        nodes.signal_node(leader, signal.SIGCONT)
        pause_count += 1
    has_lost_role = is_replaced(nodes)
print(f"expected: has_lost_role=False; actual: {has_lost_role=} {pause_count=}")
sys.exit(has_lost_role)
