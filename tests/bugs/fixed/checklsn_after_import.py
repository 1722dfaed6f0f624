"""After an import, `CHECKLSN page 0` passes for a page that was changed and then reverted."""

import sys

import cluster
import support

with cluster.Cluster("--replicas", 0) as source:
    source.create()
    for delta in (100, -100):
        support.call_with_retry(source, "primary", "TXN.COMMIT", delta, "ADD", 1, 0, delta)
    support.call_with_retry(source, "primary", "TXN.COMMIT", "other", "ADD", 2, 0, 1)
    assert source.run_command("export", f"{source.directory}/backup")[0] == 0
    with cluster.Cluster("--replicas", 0) as target:
        assert target.create().run_command("import", f"{source.directory}/backup")[0] == 0
        nodes = source if "--control" in sys.argv else target
        reply = support.call_with_retry(
            nodes, "primary", "TXN.COMMIT", "open-account", "CHECKLSN", 1, 0, "ADD", 1, 0, 50
        )
print(f"expected CONFLICT or TOOOLD; actual {reply}")
sys.exit(isinstance(reply, int))
