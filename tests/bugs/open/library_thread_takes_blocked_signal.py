"""A program that has used SQLite with `node=`, and then blocks SIGTERM for `sigwait`, dies of that signal.

The library starts its threads with the caller's signal mask, so the kernel delivers the signal to one of them, with the default action.
The program's shutdown code never runs. With --control, the database is a local file.
"""

# trigger: depends on timing
import subprocess
import sys

import cluster
import support

PROGRAM = """
import os, signal, sqlite3, sys, time, support
support.load_extension()
connection = sqlite3.connect(sys.argv[1], uri=True, isolation_level=None)
connection.execute("CREATE TABLE accounts (balance)")
connection.execute("SELECT * FROM accounts").fetchall()
signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTERM})
print([open(f"/proc/self/task/{task}/comm").read().strip() for task in os.listdir("/proc/self/task")], flush=True)
os.kill(os.getpid(), signal.SIGTERM)
time.sleep(0.5)
signal.sigwait({signal.SIGTERM})
"""

with cluster.Cluster("--replicas", 0, "--shards", 1, "--cache-size", "8MiB").create() as nodes:
    uri = f"file:bank?vfs=porthold&cluster={nodes.file}&node=primary&role=primary"
    if "--control" in sys.argv:
        uri = f"file:{nodes.directory}/local.db"
    result = subprocess.run([sys.executable, "-c", PROGRAM, uri], capture_output=True, text=True, timeout=60)
    assert result.stdout and result.returncode in (0, -15), f"{result=}"
    message = f"expected: sigwait returns; actual: exit_status={result.returncode} threads={result.stdout.strip()}"
    support.exit_with_result(result.returncode == 0, message)
