"""`CHECKLSN page 0` passes for a reverted page after the import of an old backup with a `fill_seed`.

OLD_PORTHOLD_BIN must name a build from before 0.4.0. With --control, there is no `fill_seed`.
"""

import os
import sys

import cluster
from pages_support import IS_CONTROL, commit_operations
from support import call_with_retry

OPTIONS = ("--replicas", 0) + (() if IS_CONTROL else ("--fill-seed", 3))

with cluster.Cluster(*OPTIONS) as target:
    backup = f"{target.create().directory}/backup"
    cluster.BINARY = os.environ["OLD_PORTHOLD_BIN"]
    with cluster.Cluster(*OPTIONS) as source:
        original = call_with_retry(source.create(), "primary", "PAGE.READ", 7, 0, 8)[1][1]
        for value in (b"12345678", original):
            commit_operations(source, "WRITE", 7, 0, value)
        assert source.run_command("export", backup)[0] == 0
    cluster.BINARY = os.environ["PORTHOLD_BIN"]
    assert target.run_command("import", backup, "--no-open-commits")[0] == 0
    command = ("TXN.COMMIT", "check", "CHECKLSN", 7, 0, "WRITE", 7, 0, "x")
    reply = call_with_retry(target, "primary", *command)
print(f"expected: CONFLICT; actual: {reply=}")
sys.exit(not str(reply).startswith("CONFLICT"))
