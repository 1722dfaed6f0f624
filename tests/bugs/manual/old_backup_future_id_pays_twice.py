"""A UUIDv7 in a version 1 backup runs again if its time is still ahead at the import.

OLD_PORTHOLD_BIN must name a build that writes version 1. With --control, the client's clock is right.
"""

import os
import sys

import cluster
from support import call_with_retry, create_uuid_v7, read_number

with cluster.Cluster("--replicas", 0) as target:
    backup = f"{target.create().directory}/backup"
    cluster.BINARY = os.environ["OLD_PORTHOLD_BIN"]
    with cluster.Cluster("--replicas", 0) as source:
        source.create()
        commit_id = create_uuid_v7(0 if "--control" in sys.argv else 9)
        payment = ("TXN.COMMIT", commit_id, "ADD", 7, 0, 5)
        assert isinstance(call_with_retry(source, "primary", *payment), int)
        assert source.run_command("export", backup)[0] == 0
    cluster.BINARY = os.environ["PORTHOLD_BIN"]
    assert target.run_command("import", backup, "--no-open-commits")[0] == 0
    reply = call_with_retry(target, "primary", *payment)
    balance = read_number(target, "primary", 7)
print(f"expected: balance=5; actual: {balance=} {reply=}")
sys.exit(balance != 5)
