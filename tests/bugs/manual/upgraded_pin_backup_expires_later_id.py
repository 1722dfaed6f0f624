"""After the import of a backup at a pin from before the upgrade, the resend of a later id must run.

OLD_PORTHOLD_BIN must name a build of 0.2.0 or 0.3.0. With --control, the upgrade precedes the filler.
"""

import os
import signal
import sys

import cluster
from support import call_with_retry, commit_filler, create_uuid_v7, kill_nodes, start_nodes

IS_CONTROL = "--control" in sys.argv
OPTIONS = ["--replicas", 0, "--copies", 1, "--set", "commit_id_budget=1MiB"]
# The log keeps a quarter more ids than the primary, and drops them by whole files.
FILLER_COUNT = 6_500_000


def upgrade_nodes(nodes):
    for name in nodes.nodes:
        nodes.kill_node(name, signal.SIGTERM)
    cluster.BINARY = os.environ["PORTHOLD_BIN"]
    start_nodes(nodes, nodes.nodes)
    assert cluster.wait_until(nodes.find_primary, 90) is not None, "no primary"


cluster.BINARY = os.environ["OLD_PORTHOLD_BIN"]
with cluster.Cluster(*OPTIONS).create() as source, cluster.Cluster(*OPTIONS) as target:
    lsn = call_with_retry(source, "primary", "TXN.COMMIT", create_uuid_v7(), "ADD", 1, 0, 1)
    assert isinstance(call_with_retry(source, "primary", "SNAPSHOT.PIN", lsn, 3_600_000), int)
    payment = ("TXN.COMMIT", create_uuid_v7(2), "ADD", 7, 0, 5)
    assert isinstance(call_with_retry(source, "primary", *payment), int)
    if IS_CONTROL:
        upgrade_nodes(source)
    commit_filler(source, "primary", FILLER_COUNT)
    upgrade_nodes(source)
    backup = f"{source.directory}/backup"
    assert source.run_command("export", backup, "--at", lsn, timeout=100)[0] == 0
    kill_nodes(source, source.nodes)
    assert target.create().run_command("import", backup, timeout=100)[0] == 0
    reply = call_with_retry(target, "primary", *payment)
print(f"expected: an LSN; actual: {reply!r}")
sys.exit(not isinstance(reply, int))
