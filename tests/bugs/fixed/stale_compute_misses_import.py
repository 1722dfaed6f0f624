"""After an import, a compute that had not replayed it must neither ignore a kept token nor accept a lost one.

The isolated compute is not in the import's cluster file, like an embedded one. The lagging one replays the
import while a read waits. Promotions lengthen the unused target's log past both tokens. With --control,
there are none.
"""

import sys
import tempfile
import time

from cluster import Cluster, ReplyError
from support import call_with_retry, read_number


def extend_log(nodes, lsn):
    while (
        "--control" not in sys.argv
        and call_with_retry(nodes, "replica-1", "PAGE.READ", 1, 0, 8)[0] < lsn
    ):
        for name in ("replica-0", "primary"):
            nodes.check_command("promote", name)


backup = f"{tempfile.mkdtemp()}/backup"
with Cluster("--replicas", 0).create() as nodes:
    kept_lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", "a", "ADD", 1, 0, 100)
    nodes.check_command("export", backup)
    lost_lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", "b", "ADD", 1, 0, 900)

with Cluster("--replicas", 2).create() as nodes:
    extend_log(nodes, lost_lsn)
    nodes.check_command("fault", "isolate", "replica-1")
    nodes.set_membership("replica-1", False)
    nodes.check_command("import", backup)
    kept_reply = nodes.try_call("replica-1", "PAGE.READ", "MIN", kept_lsn, 1, 0, 8)

with Cluster("--replicas", 2).create() as nodes:
    extend_log(nodes, lost_lsn)
    nodes.check_command("fault", "lag", "replica-1")
    nodes.check_command("import", backup)
    connection = nodes.connect("replica-1", 60)
    connection.send_commands([("PAGE.READ", "MIN", lost_lsn, "TIMEOUT", 30_000, 1, 0, 8)])
    time.sleep(0.5)
    nodes.check_command("fault", "lag", "--bytes", "0B")
    lost_reply = connection.read_reply()
    assert read_number(nodes, "replica-1", 1, "MIN", kept_lsn) == 100
print(f"expected: an error, and TOOOLD; actual: {kept_reply=} {lost_reply=}")
sys.exit(not isinstance(kept_reply, ReplyError) or not str(lost_reply).startswith("TOOOLD"))
