"""An import must refuse a target in which a client commits between the import's check and its fence.

It must not fence the primary: if it died after that, the commit would be unreadable.
With --control, the client commits before the check.
"""

import os
import signal
import sys

from cluster import Cluster
from import_support import start_import, start_paused_import
from pages_support import IS_CONTROL, commit_operations
from support import call_with_retry

with Cluster("--replicas", 0) as source:
    commit_operations(source.create(), "ADD", 7, 0, 100)
    backup = f"{source.directory}/backup"
    assert source.run_command("export", backup, timeout=120)[0] == 0
    with Cluster("--replicas", 0) as target:
        target.create()
        if IS_CONTROL:
            commit_operations(target, "ADD", 7, 0, 5)
            process = start_import(target, backup)
        else:
            process, pid = start_paused_import(target, backup)
            commit_operations(target, "ADD", 7, 0, 5)
            os.kill(pid, signal.SIGCONT)
        output = process.communicate()[0]
        reply = call_with_retry(target, "primary", "PAGE.READ", "FORMAT", "I64", 7, 0, 8)
is_refused = process.returncode == 2 and "restore into a new database" in output
balance = int(reply[1][1]) if isinstance(reply, list) else reply
print(f"{output}expected: is_refused=True balance=5; actual: {is_refused=} {balance=}")
sys.exit((is_refused, balance) != (True, 5))
