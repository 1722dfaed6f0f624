"""After a SQLite primary crashes, role=primary stays refused while a forked child of it is alive.

--control: the child is forked before the database is opened.
"""

import os
import signal
import sqlite3
import subprocess
import sys
import time

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

WAIT_SECONDS = 10
PROGRAM = """
import multiprocessing, sqlite3, sys, time, support
support.load_extension()
worker = multiprocessing.get_context("fork").Process(target=time.sleep, args=[60])
if sys.argv[2] == "before":
    worker.start()
connection = sqlite3.connect(sys.argv[1], uri=True)
connection.execute("CREATE TABLE ledger (amount)")
if sys.argv[2] == "after":
    worker.start()
print(worker.pid, flush=True)
time.sleep(60)
"""


def try_open(nodes):
    """Returns whether role=primary was accepted within WAIT_SECONDS."""
    deadline = time.monotonic() + WAIT_SECONDS
    while time.monotonic() < deadline:
        try:
            connect_database(nodes.file).close()
            return True
        except sqlite3.Error as error:
            assert "already has a primary" in str(error), f"error={error}"
    return False


def main():
    with start_services() as nodes:
        primary = subprocess.Popen(
            [
                sys.executable,
                "-c",
                PROGRAM,
                f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary",
                "before" if IS_CONTROL else "after",
            ],
            stdout=subprocess.PIPE,
            env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)},
        )
        try:
            worker_id = int(primary.stdout.readline())
        finally:
            primary.kill()
        try:
            results = [try_open(nodes)]
        finally:
            os.kill(worker_id, signal.SIGKILL)
        results.append(try_open(nodes))
    print(
        f"expected: role=primary is accepted 1 s after the crash; actual: accepted within {WAIT_SECONDS} s: "
        f"{results[0]}, and after the child has ended too: {results[1]}"
    )
    return int(not all(results))


run_main(main)
