"""On Python 3.12 or later, a COMMIT that fails discards the exception of a signal that has arrived during its wait.

`find_mode` imports `gc`, which runs Python code and so the pending handler. Its KeyboardInterrupt or SystemExit is
dropped, the lookup fails, and the connection stays in autocommit mode. The fault is a paused primary.
`--control` imports `gc` first.
"""

import signal
import subprocess
import sys
import time

import cluster
import sqlite_support

PROGRAM = """
import os, sqlite3, sys
if "--control" in sys.argv:
    import gc
loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(os.path.dirname(os.environ["PORTHOLD_BIN"]) + "/libporthold_sqlite.so")
uri = f"file:bank?vfs=porthold&cluster={sys.argv[1]}&node=replica-0&role=primary&timeout_ms=2000"
connection = sqlite3.connect(uri, uri=True, autocommit=False)
connection.execute("INSERT INTO events VALUES (1)")
print("ready", flush=True)
input()
is_interrupted = False
try:
    try:
        connection.commit()
    except sqlite3.Error as error:
        print(error)
    sum(index for index in range(1000))
except KeyboardInterrupt:
    is_interrupted = True
print(f"{is_interrupted=} {connection.in_transaction=}", flush=True)
os._exit(not is_interrupted)
"""


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        sqlite_support.connect_database(nodes.file, "node=primary&role=primary").execute("CREATE TABLE events (amount)")
        command = ["/opt/porthold-python-3.13/bin/python", "-c", PROGRAM, nodes.file, *sys.argv[1:]]
        process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        assert process.stdout.readline() == "ready\n"
        with sqlite_support.pause_nodes(nodes, ["primary"]):
            print(file=process.stdin, flush=True)
            time.sleep(0.5)
            process.send_signal(signal.SIGINT)
            output, _ = process.communicate(timeout=60)
    assert "is_interrupted" in output, output
    print(f"expected: is_interrupted=True; actual: {output!r}")
    return process.returncode


sqlite_support.run_main(main)
