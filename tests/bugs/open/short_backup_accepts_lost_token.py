"""After an import, MIN with an LSN from after the backup must get TOOOLD, even if the target's log was longer.

Promotions lengthen the unused target's log. With --control, there are none.
"""

import sys
import tempfile

from cluster import Cluster, ReplyError
from support import call_with_retry, read_number

backup = f"{tempfile.mkdtemp()}/backup"
with Cluster("--replicas", 0, "--shards", 1) as nodes:
    nodes.create()
    assert isinstance(call_with_retry(nodes, "primary", "TXN.COMMIT", "a", "ADD", 1, 0, 100), int)
    status, output = nodes.run_command("export", backup, timeout=120)
    assert status == 0, output
    token = call_with_retry(nodes, "primary", "TXN.COMMIT", "b", "ADD", 1, 0, 900)
    assert read_number(nodes, "primary", 1, "MIN", token) == 1000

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
    assert read_number(nodes, "primary", 1) == 100
    reply = read_number(nodes, "primary", 1, "MIN", token)
assert not isinstance(reply, ReplyError) or reply.kind == "TOOOLD", reply
print(f"expected: TOOOLD for {token=}; actual: balance={reply}")
sys.exit(isinstance(reply, int))
