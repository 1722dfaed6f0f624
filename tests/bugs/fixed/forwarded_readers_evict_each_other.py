"""80 embedded replicas with the read-only token must keep serving when they reach only the log's followers (RL4).

Their forwarded calls must fit the followers' read-only shares, or they evict each other without end.
With --control, the same readers have the read-write token.
"""

# cores: 4

import subprocess
import sys
import time

import support
from cluster import Cluster
from embedded_support import (
    commit_pages,
    count_evictions,
    create_read_only_file,
    create_table,
    send_line,
    start_readers,
    stop_readers,
)

with Cluster(
    "--replicas", 0, "--shards", 1, "--secure", "--cache-size", "64MiB", has_network=True
).create() as nodes:
    create_table(nodes)
    cluster_file = nodes.file if "--control" in sys.argv else create_read_only_file(nodes)
    readers = start_readers(cluster_file, 80, "&consistency=latest")
    primary, leader = nodes.connect("primary", 60), nodes.find_log_leader()
    # Cuts only the readers' link to the leader.
    command = f"ip neighbour replace {nodes.endpoints[leader].host} lladdr 02:00:00:00:ff:ff dev bridge0 nud permanent"
    subprocess.run(command.split(), check=True)
    send_line(readers)
    deadline = time.monotonic() + 25
    while time.monotonic() < deadline:
        commit_pages(primary, 1)
        time.sleep(0.3)
    success_count, errors, max_seconds = stop_readers(readers)
    eviction_count = sum(filter(None, count_evictions(nodes).values()))
support.exit_with_result(
    not errors and max_seconds < 5 and eviction_count == 0,
    f"{success_count=} error_count={len(errors)} {max_seconds=} {eviction_count=}",
)
