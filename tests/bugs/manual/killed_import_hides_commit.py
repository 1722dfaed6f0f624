"""A commit just before an import's fence is unreadable for good if the import dies just after it.

With --control, the import is not killed.
"""

import os
import signal
import sys

import cluster
import support
from import_support import start_paused_import
from pages_support import IS_CONTROL, commit_operations, get_metric

with cluster.Cluster("--replicas", 0) as source:
    commit_operations(source.create(), "ADD", 1, 0, 100)
    backup = f"{source.directory}/backup"
    assert source.run_command("export", backup)[0] == 0
    with cluster.Cluster("--replicas", 0, "--log-append-delay", "500ms..500ms") as target:
        tracer, pid = start_paused_import(target.create(), backup)
        lsn = commit_operations(target, "ADD", 7, 0, 5)
        os.kill(pid, signal.SIGCONT)

        def is_fenced():
            return any(get_metric(target, name, "lsn") > lsn for name in target.logs)

        elapsed = cluster.wait_until(lambda: is_fenced() or tracer.poll() is not None, 30, 0.001)
        assert elapsed is not None
        if not IS_CONTROL and tracer.poll() is None:
            os.kill(pid, signal.SIGKILL)
        print(tracer.communicate()[0].strip())
        print(target.run_command("promote", "primary")[1])
        balance = support.read_number(target, "primary", 7)
print(f"expected: balance=5; actual: {balance=}")
sys.exit(balance != 5)
