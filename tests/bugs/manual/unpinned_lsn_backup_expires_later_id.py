"""After the import of `export --at` an old LSN that has no pin, a later id gets EXPIRED.

Takes about 100 s. With --control, the LSN is pinned.
"""

import sys
import time

import cluster
from support import call_with_retry, commit_filler, create_uuid_v7

with cluster.Cluster("--replicas", 0, "--retention", "1h") as source:
    source.create()
    lsn = call_with_retry(source, "primary", "TXN.COMMIT", create_uuid_v7(), "ADD", 1, 0, 100)
    if "--control" in sys.argv:
        assert isinstance(call_with_retry(source, "primary", "SNAPSHOT.PIN", lsn, 3_000_000), int)
    time.sleep(3)
    payment = ("TXN.COMMIT", create_uuid_v7(), "ADD", 1, 0, 5)
    assert isinstance(call_with_retry(source, "primary", *payment), int)
    commit_filler(source, "primary", 6_500_000)
    time.sleep(3)
    backup = f"{source.directory}/backup"
    assert source.run_command("export", backup, "--at", lsn)[0] == 0
    with cluster.Cluster("--replicas", 0) as target:
        assert target.create().run_command("import", backup)[0] == 0
        reply = call_with_retry(target, "primary", *payment)
print(f"expected: an LSN; actual: {reply=}")
sys.exit(not isinstance(reply, int))
