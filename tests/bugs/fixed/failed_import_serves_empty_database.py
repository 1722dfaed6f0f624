"""An import that is interrupted after it has fenced the primary, but before its first record, leaves an empty database that serves.

`log_append_delay` widens the interval. With --control the import is interrupted after its first record instead.
"""

import signal
import subprocess
import sys
import time

from cluster import BINARY, Cluster, wait_until
from upgrade_support import read_balance, require

# A background job ignores SIGINT, and its children would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)

with Cluster("--replicas", 0) as source:
    source.create()
    require(
        isinstance(
            source.connect("primary").call(
                "TXN.COMMIT", "payment", "TIMEOUT", 10000, "ADD", 7, 0, 100
            ),
            int,
        ),
        "no commit",
    )
    backup = f"{source.directory}/backup"
    require(source.run_command("export", backup)[0] == 0, "the export failed")
    with Cluster(
        "--replicas", 1, "--candidates", 1, "--log-append-delay", "300ms..300ms"
    ) as target:
        target.create()
        time.sleep(1)
        leader = target.find_log_leader()

        def get_lsn():
            return target.get_metrics(leader)["lsn"]

        lsn = get_lsn()
        process = subprocess.Popen([BINARY, "import", backup, "--cluster", target.file])
        for _ in range(2 if "--control" in sys.argv else 1):
            require(
                wait_until(lambda: get_lsn() > lsn, 20, 0) is not None,
                "the import appended nothing",
            )
            lsn = get_lsn()
        process.send_signal(signal.SIGINT)
        require(process.wait() != 0, "the import succeeded")
        wait_until(lambda: target.get_admin("replica-0", "/primary"), 6)
        balance = read_balance(target, "replica-0", 7, 2)
        reply = target.connect("replica-0").call("TXN.COMMIT", "payment", "ADD", 7, 0, 100)
        print(
            f"expected TOOOLD and no commit after import status={process.returncode}, actual: balance={balance} resend={reply}"
        )
        sys.exit(1 if isinstance(balance, int) or isinstance(reply, int) else 0)
