"""When one replica's replay stalls, its queued writer stops all writes in the cluster for 10 s.

A writer that gets the write lock first waits for its own node to replay the grant's LSN, and keeps the lock
for its whole `timeout`. The node still answers the primary, so the limit of 2 s for a stopped holder never
applies.

--control: the replica is paused instead, which costs the others at most 2 s.
"""

# trigger: depends on timing
import contextlib
import os
import signal
import sqlite3
import sys
import threading
import time

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import porthold


def try_deposit(connection):
    try:
        connection.executescript("BEGIN IMMEDIATE; UPDATE accounts SET balance = balance + 1; COMMIT")
    except sqlite3.Error as error:
        with contextlib.suppress(sqlite3.Error):
            connection.rollback()
        return str(error)


with cluster.Cluster("--replicas", 2).create() as nodes:
    healthy, second_healthy, lagging = (
        porthold.connect("bank", nodes.file, node=node, isolation_level=None, check_same_thread=False)
        for node in ("replica-0", "replica-0", "replica-1")
    )
    healthy.executescript("CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (0)")
    healthy.execute("BEGIN IMMEDIATE")
    healthy.execute("UPDATE accounts SET balance = balance + 1")
    # The second writer holds the lock until the first commit is durable, so later grants need that commit.
    second_writer = threading.Thread(target=second_healthy.execute, args=["BEGIN IMMEDIATE"])
    second_writer.start()
    time.sleep(0.2)
    threading.Thread(target=try_deposit, args=[lagging], daemon=True).start()
    time.sleep(0.2)
    if "--control" in sys.argv:
        nodes.signal_node("replica-1", signal.SIGSTOP)
    else:
        nodes.check_command("fault", "lag", "replica-1")
    healthy.execute("COMMIT")
    second_writer.join()
    time.sleep(0.2)
    second_healthy.execute("COMMIT")
    start, errors = time.monotonic(), []
    while (error := try_deposit(healthy)) and len(errors) < 5:
        errors.append(error)
    outage_s = time.monotonic() - start
print(f"a writer on a healthy replica: {outage_s=:.1f} {errors=}", flush=True)
os._exit(outage_s > 5)
