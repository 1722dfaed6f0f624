"""A `LATEST` read must not succeed below its `SESSION` token, which a second restore has dropped.

`--above` makes the first gap the longer one, as it is half of the time by default. With --control,
it is the shorter one.
"""

import os
import sys

from cluster import Cluster
from support import (
    call_with_retry,
    copy_directories,
    forget_restore_lsns,
    kill_nodes,
    mark_restored,
    read_number,
    start_nodes,
)

with Cluster("--replicas", 0) as nodes:
    nodes.create()
    call_with_retry(nodes, "primary", "TXN.COMMIT", "copied", "ADD", 1, 0, 100)
    kill_nodes(nodes, nodes.nodes)
    copy_directories(nodes, nodes.nodes, ".", "copy")
    above_lsn = 1 << (40 if "--control" in sys.argv else 47)
    mark_restored(nodes, above_lsn)
    start_nodes(nodes, nodes.nodes)
    token = call_with_retry(nodes, "primary", "TXN.COMMIT", "lost", "ADD", 1, 0, 100)
    assert read_number(nodes, "primary", 1, "MIN", token) == 200

    kill_nodes(nodes, nodes.nodes)
    copy_directories(nodes, nodes.nodes, "copy", ".")
    # With its restart records, the log would continue above the first gap.
    for path in nodes.list_shared_files():
        os.unlink(path)
    forget_restore_lsns(nodes)
    mark_restored(nodes)
    start_nodes(nodes, nodes.logs + nodes.pages)
    nodes.start_node("primary", "--cold")
    assert read_number(nodes, "primary", 1) == 100
    reply = nodes.connect("primary").call("PAGE.READ", "SESSION", token, "FORMAT", "I64", 1, 0, 8)
balance = int(reply[1][1]) if isinstance(reply, list) else reply.kind
print(f"expected: an error for a session that read 200; actual: {balance=}")
sys.exit(balance == 100)
