"""After an import, MIN with an LSN at or below the backup's must succeed, even if the backup has a gap that ends early.

The first import has a small --above. Promotions make the second target's unused log longer than that. With --control, there are none.
"""

import sys
import tempfile

from cluster import Cluster, ReplyError
from support import call_with_retry, read_number

OPTIONS = ["--replicas", 1, "--shards", 1]


def run_checked_command(nodes, *arguments):
    status, output = nodes.run_command(*arguments, timeout=120)
    assert status == 0, output


def read_end_lsn(nodes):
    return call_with_retry(nodes, "primary", "PAGE.READ", 1, 0, 0)[0]


directory = tempfile.mkdtemp()
with Cluster(*OPTIONS) as nodes:
    nodes.create()
    run_checked_command(nodes, "export", f"{directory}/first")
    above_lsn = read_end_lsn(nodes) + 200

with Cluster(*OPTIONS) as nodes:
    nodes.create()
    run_checked_command(nodes, "import", f"{directory}/first", "--above", above_lsn)
    token = call_with_retry(nodes, "primary", "TXN.COMMIT", "a", "ADD", 1, 0, 100)
    assert isinstance(token, int), token
    run_checked_command(nodes, "export", f"{directory}/second")

with Cluster(*OPTIONS) as nodes:
    nodes.create()
    while "--control" not in sys.argv and read_end_lsn(nodes) < token:
        for name in ("replica-0", "primary"):
            run_checked_command(nodes, "promote", name)
    run_checked_command(nodes, "import", f"{directory}/second")
    assert read_number(nodes, "primary", 1) == 100
    reply = read_number(nodes, "primary", 1, "MIN", token)
result = reply.kind if isinstance(reply, ReplyError) else reply
assert result in (100, "TOOOLD"), reply
print(f"expected: 100 for {token=}; actual: {result}")
sys.exit(result != 100)
