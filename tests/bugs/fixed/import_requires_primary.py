"""`import` refuses a new cluster without a `primary` node, as every SQLite deployment is (X4).

With --control the target has a `primary` node.
"""

import sys

import cluster
import support

with cluster.Cluster("--replicas", 0) as source:
    source.create()
    support.call_with_retry(source, "primary", "TXN.COMMIT", "first", "ADD", 1, 0, 100)
    backup = f"{source.directory}/backup"
    assert source.run_command("export", backup)[0] == 0
    options = [] if "--control" in sys.argv else ["--no-primary"]
    with cluster.Cluster("--replicas", 1, *options) as target:
        for name in target.nodes:
            target.start_node(name, "--create")
        assert target.wait_ready(30) is not None
        status, output = target.run_command("import", backup)
        balance = support.read_number(target, "replica-0", 1)
print(f"expected status=0 balance=100; actual {status=} {balance=} output={output[:60]!r}")
sys.exit((status, balance) != (0, 100))
