"""An import overwrites a commit that follows its check, if the log nodes are of an earlier build.

OLD_PORTHOLD_BIN must name a build with protocol version 5 from before b4a1faa, such as 63edfdc.
With --control, the nodes are of the command's build.
"""

import os
import signal
import sys

import cluster
from import_support import start_paused_import
from pages_support import IS_CONTROL, commit_operations
from support import read_number

with cluster.Cluster("--replicas", 0) as source:
    commit_operations(source.create(), "ADD", 1, 0, 100)
    backup = f"{source.directory}/backup"
    assert source.run_command("export", backup)[0] == 0
    if not IS_CONTROL:
        cluster.BINARY = os.environ["OLD_PORTHOLD_BIN"]
    with cluster.Cluster("--replicas", 0) as target:
        target.create()
        cluster.BINARY = os.environ["PORTHOLD_BIN"]
        tracer, pid = start_paused_import(target, backup)
        commit_operations(target, "ADD", 1, 0, 5)
        os.kill(pid, signal.SIGCONT)
        print(tracer.communicate()[0].strip())
        print(target.run_command("promote", "primary")[1])
        balance = read_number(target, "primary", 1)
print(f"expected: a refusal and balance=5; actual: status={tracer.returncode} {balance=}")
sys.exit(balance != 5)
