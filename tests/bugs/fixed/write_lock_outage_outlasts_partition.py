"""After a partition between a replica and the primary has healed, the replica's writers get no write lock for almost as long again.

The replica passes them over one TCP connection, with no heartbeat and no timeout, so they wait for TCP's next retransmission,
whose interval doubles. Commits that the same replica forwards with PRIMARY resume at once. With --control, the partition lasts 1 s.
"""

import sqlite3
import sys
import tempfile
import time

import cluster
import support

PARTITION_SECONDS = 1 if "--control" in sys.argv else 15
MAX_RECOVERY_SECONDS = 5


def try_write(connection):
    try:
        return bool(connection.execute("UPDATE accounts SET balance = balance + 1"))
    except sqlite3.OperationalError as error:
        errors.add(error.sqlite_errorname)
        return False


support.load_extension()
errors = set()
options = ["--replicas", 1, "--shards", 1, "--set", f"unix_socket_directory={tempfile.mkdtemp()}"]
with cluster.Cluster(*options, has_network=True).create() as nodes:
    uri = f"file:bank?vfs=porthold&cluster={nodes.file}&node=replica-0&role=primary"
    sqlite3.connect(uri, uri=True).executescript("CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (0)")
    connection = sqlite3.connect(f"{uri}&timeout_ms=500", uri=True, isolation_level=None, timeout=0.5)
    forwarded_commit = ["PRIMARY", 500, "TXN.COMMIT", "probe", "CHECKMIN", 9000, 0, 0]

    def is_forwarding():
        return isinstance(nodes.try_call("replica-0", *forwarded_commit), int)

    assert cluster.wait_until(is_forwarding, 60) is not None
    links = [("replica-0", "primary"), ("primary", "replica-0")]
    nodes.network.cut_links(links)
    assert cluster.wait_until(lambda: try_write(connection), PARTITION_SECONDS) is None, (
        "a write crossed the partition"
    )
    nodes.network.restore_links(links)
    healed_at = time.monotonic()
    forwarding_seconds = cluster.wait_until(is_forwarding, 60)
    cluster.wait_until(lambda: try_write(connection), 120)
    lock_seconds = time.monotonic() - healed_at
    message = f"expected: writes resume within {MAX_RECOVERY_SECONDS} s; actual: {lock_seconds=:.1f} {forwarding_seconds=:.1f} {errors=}"
    support.exit_with_result(lock_seconds < MAX_RECOVERY_SECONDS, message)
