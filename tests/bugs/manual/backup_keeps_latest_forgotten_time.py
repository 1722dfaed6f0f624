"""After an import, a new UUIDv7 gets EXPIRED if the source had forgotten an id from when every clock was a day ahead.

With --control, the clocks are always correct.
"""

import sys
import time

import cluster
import support
from upgrade_support import require

OFFSET_SECONDS = 0 if "--control" in sys.argv else 86400
OPTIONS = ["--replicas", 0, "--copies", 1, "--set", "commit_id_budget=1MiB"]


def commit_uuid(nodes, offset_seconds=0):
    commit_id = support.create_uuid_v7(offset_seconds)
    return support.call_with_retry(nodes, "primary", "TXN.COMMIT", commit_id, "ADD", 1, 0, 1)


with cluster.Cluster(*OPTIONS) as source, cluster.Cluster(*OPTIONS) as target:
    for name in source.nodes:
        support.set_clock_offset(source, name, OFFSET_SECONDS)
    source.create()
    time.sleep(2)
    require(isinstance(commit_uuid(source, OFFSET_SECONDS), int), "the first commit failed")
    # libfaketime slows the filler, so the nodes restart without it.
    support.kill_nodes(source, source.nodes)
    source.prefixes.clear()
    support.start_nodes(source, source.nodes)
    require(support.read_number(source, "primary", 1) == 1, "the restart failed")
    # The log keeps a quarter more ids than the primary, and drops them by whole files.
    support.commit_filler(source, "primary", support.REMEMBERED_ID_COUNT * 5 // 4 + 1_500_000)
    reply = commit_uuid(source)
    require(isinstance(reply, int), f"the source refused a new id: {reply=}")
    result = source.run_command("export", f"{source.directory}/backup", timeout=100)
    require(result[0] == 0, f"export {result=}")
    support.kill_nodes(source, source.nodes)
    result = target.create().run_command("import", f"{source.directory}/backup", timeout=100)
    require(result[0] == 0, f"import {result=}")
    reply = commit_uuid(target)
print(f"expected: an LSN for a new UUIDv7 on correct clocks; actual: {reply!r}")
sys.exit(not isinstance(reply, int))
