"""After a restore, a resend gets TOOOLD, which means not committed, although its commit is restored.

Its SESSION token is in the unconfirmed tail of the only copied disk. With --control, the disk is
copied after it has saved that the tail is committed.
"""

import shutil
import sys
import time

from cluster import Cluster
from log_support import split_log_nodes
from support import call_with_retry, kill_nodes, mark_restored, read_number, start_nodes

with Cluster("--replicas", 0) as nodes:
    source, *others = split_log_nodes(nodes.create())
    token = call_with_retry(nodes, "primary", "TXN.COMMIT", "a", "ADD", 2, 0, 1)
    command = ["TXN.COMMIT", "b", "SESSION", token, "ADD", 1, 0, 100]
    assert isinstance(call_with_retry(nodes, "primary", *command), int)
    time.sleep(5 if "--control" in sys.argv else 0.02)
    kill_nodes(nodes, [source])
    kill_nodes(nodes, [name for name in nodes.nodes if name != source])
    for name in others:
        shutil.rmtree(f"{nodes.directory}/{name}/data")
        shutil.copytree(f"{nodes.directory}/{source}/data", f"{nodes.directory}/{name}/data")
    mark_restored(nodes)
    start_nodes(nodes, nodes.nodes)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    assert read_number(nodes, "primary", 1, "LATEST") == 100
    reply = call_with_retry(nodes, "primary", *command)
print(f"expected: an LSN; actual: {reply}")
sys.exit(not isinstance(reply, int))
