"""A bulk load without the lock keeps the write lock from being granted, although nobody holds it.

The primary grants it only while at most 4 MiB are not durable, and does not hold back other commits for a waiter. Three connections that
pipeline commits of 1 MiB keep more than that in flight for as long as they run. With --control, each sends one commit at a time.
"""
# trigger: depends on timing
# cores: 4

import os
import sqlite3
import sys
import threading
import time

import cluster
import support

PIPELINE_DEPTH = 1 if "--control" in sys.argv else 8
OPERATIONS = [field for page in range(10_000, 10_128) for field in ("WRITE", page, 0, os.urandom(cluster.PAGE_SIZE))]
TEMPLATE = cluster.encode_command(["TXN.COMMIT", "I" * 36, "TIMEOUT", 600_000, *OPERATIONS])


def load_pages(connection):
    while not has_finished.is_set():
        slots[connection].acquire()
        connection.socket.sendall(TEMPLATE.replace(b"I" * 36, support.create_uuid_v7().encode(), 1))


def receive_replies(connection):
    while not has_finished.is_set():
        replies.append(connection.read_reply())
        slots[connection].release()


support.load_extension()
has_finished, replies = threading.Event(), []
with cluster.Cluster("--replicas", 0, "--shards", 1).create() as nodes:
    uri = f"file:bank?vfs=porthold&cluster={nodes.file}&node=primary&role=primary"
    writer = sqlite3.connect(uri, uri=True, isolation_level=None, timeout=4)
    writer.execute("CREATE TABLE accounts (balance)")
    slots = {nodes.connect("primary"): threading.Semaphore(PIPELINE_DEPTH) for _ in range(3)}
    for connection in slots:
        for function in (load_pages, receive_replies):
            threading.Thread(target=function, args=[connection], daemon=True).start()
    assert cluster.wait_until(lambda: len(replies) > 50, 10, 0.01) is not None, "the load did not start"
    initial_count, started_at = len(replies), time.monotonic()
    try:
        writer.execute("INSERT INTO accounts VALUES (1)")
        result = "ok"
    except sqlite3.OperationalError as error:
        result = error.sqlite_errorname
    wait_seconds, bulk_commit_count = time.monotonic() - started_at, sum(isinstance(it, int) for it in replies[initial_count:])
    has_finished.set()
    threading.excepthook = lambda _: None
support.exit_with_result(result == "ok", f"expected: result='ok'; actual: {result=} {wait_seconds=:.1f} {bulk_commit_count=}")
