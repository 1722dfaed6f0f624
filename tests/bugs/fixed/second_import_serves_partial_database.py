"""Of two overlapping imports, the second stops the first and puts its partial database in service.

With --control, the second import resumes only after the first has finished.
"""

import os
import signal
import sys

import cluster
import support
from import_support import start_paused_import
from pages_support import IS_CONTROL, write_pages

RECORD_COUNT = 48
PAGE_COUNT = 128 * RECORD_COUNT
# An import reads the file twice, with two calls for each record. This is 3/4 into the second pass.
PAUSED_READ_NUMBER = RECORD_COUNT * 7 // 2

os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with cluster.Cluster("--replicas", 0) as source:
    write_pages(source.create(), 0, PAGE_COUNT, 100)
    backup = f"{source.directory}/backup"
    assert source.run_command("export", backup, timeout=120)[0] == 0
    support.kill_nodes(source, source.nodes)
    with cluster.Cluster("--replicas", 0) as target:
        second = start_paused_import(target.create(), backup)
        first = start_paused_import(target, backup, "read", PAUSED_READ_NUMBER)
        for tracer, pid in (first, second) if IS_CONTROL else (second, first):
            os.kill(pid, signal.SIGCONT)
            print(tracer.communicate()[0].strip())
        # The second import's error recommends this command.
        is_promoted = target.run_command("promote", "primary")[0] == 0
        balances = None
        if is_promoted:
            target.kill_node("primary")
            target.start_node("primary")
            balances = [support.read_number(target, "primary", page) for page in (0, PAGE_COUNT - 1)]
print(f"expected: no primary, or balances=[100, 100]; actual: {is_promoted=} {balances=}")
sys.exit(is_promoted and balances != [100, 100])
