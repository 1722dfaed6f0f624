"""After the import of `export --at` an old pin, an id from after the backup gets EXPIRED (X8).

Takes about 150 s. With --control, the 11 million later commits are left out.
"""

import sys
import time

import cluster
from support import call_with_retry, commit_filler, create_uuid_v7

with cluster.Cluster("--replicas", 0) as source:
    source.create()
    lsn = call_with_retry(source, "primary", "TXN.COMMIT", create_uuid_v7(), "ADD", 1, 0, 100)
    assert isinstance(call_with_retry(source, "primary", "SNAPSHOT.PIN", lsn, 3_000_000), int)
    time.sleep(3)
    payment = ("TXN.COMMIT", create_uuid_v7(), "ADD", 1, 0, 5)
    assert isinstance(call_with_retry(source, "primary", *payment), int)
    if "--control" not in sys.argv:
        commit_filler(source, "primary", 11_000_000)
    time.sleep(3)
    backup = f"{source.directory}/backup"
    assert source.run_command("export", backup, "--at", lsn)[0] == 0
    with cluster.Cluster("--replicas", 0) as target:
        assert target.create().run_command("import", backup)[0] == 0
        reply = call_with_retry(target, "primary", *payment)
print(f"expected an LSN; actual {reply}")
sys.exit(not isinstance(reply, int))
