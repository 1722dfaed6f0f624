"""Embedded SQLite replicas that repeat one query, and record its errors and its latency."""

import json
import os
import shutil
import subprocess
import sys
import uuid

import support
from cluster import PAGE_SIZE

READER_PROGRAM = """
import json, select, sqlite3, sys, time, support
support.load_extension()
connection = sqlite3.connect(sys.argv[1], uri=True, isolation_level=None)
connection.execute("SELECT value FROM counter").fetchall()
print("ready", flush=True)
sys.stdin.readline()
errors, success_count, max_seconds = [], 0, 0
while not select.select([sys.stdin], [], [], 0.1)[0]:
    start = time.monotonic()
    try:
        connection.execute("SELECT value FROM counter").fetchall()
        success_count += 1
    except sqlite3.Error as error:
        errors.append(str(error))
    max_seconds = max(max_seconds, time.monotonic() - start)
print(json.dumps([success_count, errors, max_seconds]), flush=True)
"""


def create_table(nodes):
    uri = f"file:bank?vfs=porthold&cluster={nodes.file}&node=primary&role=primary"
    writer = subprocess.Popen(
        [*nodes.prefixes.get("primary", []), sys.executable, "-c", support.SQLITE_PROGRAM, uri],
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    for sql in ("CREATE TABLE counter (value)", "INSERT INTO counter VALUES (0)"):
        assert (result := support.execute_in_process(writer, sql)) == "[]", result
    writer.kill()


def create_read_only_file(nodes):
    os.makedirs(f"{nodes.directory}/reader/credentials")
    for name in ("read-only.token", "ca.crt"):
        if os.path.exists(path := f"{nodes.directory}/credentials/{name}"):
            shutil.copy(path, f"{nodes.directory}/reader/credentials")
    return shutil.copy(nodes.file, f"{nodes.directory}/reader")


def start_readers(cluster_file, count, options="", prefix=()):
    cache_option = "" if "node=" in options else "&compute_cache_size=16MiB"
    uri = f"file:bank?vfs=porthold&cluster={cluster_file}{cache_option}{options}"
    command = [*prefix, sys.executable, "-c", READER_PROGRAM, uri]
    readers = [
        subprocess.Popen(command, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        for _ in range(count)
    ]
    assert all(reader.stdout.readline() == "ready\n" for reader in readers), (
        "a reader has not opened"
    )
    return readers


def send_line(readers):
    for reader in readers:
        print(file=reader.stdin, flush=True)


def stop_readers(readers):
    """Returns the number of successful queries, the errors, and the longest query in seconds."""
    send_line(readers)
    results = [json.loads(reader.stdout.readline()) for reader in readers]
    return (
        sum(it[0] for it in results),
        [error for it in results for error in it[1]],
        round(max(it[2] for it in results), 2),
    )


def commit_pages(connection, page_count):
    writes = [
        word
        for page in range(page_count)
        for word in ("WRITE", 500_000 + page, 0, os.urandom(PAGE_SIZE))
    ]
    return connection.check_call("TXN.COMMIT", uuid.uuid4().hex, "TIMEOUT", 60_000, *writes)


def count_evictions(nodes):
    return {
        name: nodes.get_metrics(name).get("port_memory_evictions_total")
        for name in nodes.logs + nodes.pages
    }
