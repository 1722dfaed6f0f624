"""After an import, MIN with an LSN from after the backup must get TOOOLD, even if the target's log was longer.

Promotions lengthen the unused target's log. With --control, there are none.
The second import is of a backup of the first target, which has that LSN in a gap.
"""

import sys
import tempfile

from cluster import Cluster, ReplyError
from support import call_with_retry, read_number

backup = f"{tempfile.mkdtemp()}/backup"
with Cluster("--replicas", 0, "--shards", 1) as nodes:
    nodes.create()
    kept_lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", "a", "ADD", 1, 0, 100)
    assert isinstance(kept_lsn, int), kept_lsn
    status, output = nodes.run_command("export", backup, timeout=120)
    assert status == 0, output
    token = call_with_retry(nodes, "primary", "TXN.COMMIT", "b", "ADD", 1, 0, 900)
    assert read_number(nodes, "primary", 1, "MIN", token) == 1000

replies = []
for index in range(2):
    with Cluster("--replicas", 1, "--shards", 1) as nodes:
        nodes.create()
        while (
            "--control" not in sys.argv
            and call_with_retry(nodes, "primary", "PAGE.READ", 1, 0, 0)[0] < token
        ):
            for name in ("replica-0", "primary"):
                status, output = nodes.run_command("promote", name, timeout=120)
                assert status == 0, output
        status, output = nodes.run_command("import", backup, timeout=120)
        assert status == 0, output
        for name in ("primary", "replica-0"):
            assert read_number(nodes, name, 1, "MIN", kept_lsn) == 100
            replies.append(read_number(nodes, name, 1, "MIN", token))
        assert call_with_retry(nodes, "primary", "TXN.COMMIT", "a", "ADD", 1, 0, 100) == kept_lsn
        reply = call_with_retry(nodes, "primary", "TXN.COMMIT", "c", "CHECKLSN", 2, kept_lsn)
        assert isinstance(reply, ReplyError) and reply.kind == "TOOOLD", reply
        backup = f"{backup}-{index}"
        status, output = nodes.run_command("export", backup, timeout=120)
        assert status == 0, output
results = [reply.kind if isinstance(reply, ReplyError) else reply for reply in replies]
print(f"expected: TOOOLD for {token=}; actual: {results=}")
sys.exit(set(results) != {"TOOOLD"})
