"""A failover crashes, with SIGSEGV, a process that is inserting into an FTS5 table.

The transaction builds on a commit that is not durable yet, and the primary changes. A rollback inside
FTS5's `xBegin` frees SQLite's array of virtual tables, to which `sqlite3VtabBegin` then writes.
The log is paused only to widen the window.

--control: the primary is not restarted.
"""

import contextlib
import multiprocessing
import sqlite3
import threading
import time

import cluster
import sqlite_support

PARAMETERS = "node=replica-0&role=primary"


def insert_note(cluster_file, barrier):
    connection = sqlite_support.connect_database(cluster_file, PARAMETERS, timeout=10)
    connection.execute("INSERT INTO notes VALUES ('first')")
    barrier.wait()
    barrier.wait()
    try:
        connection.execute("BEGIN IMMEDIATE")
        connection.execute("INSERT INTO notes VALUES ('second')")
        connection.execute("COMMIT")
    except sqlite3.OperationalError as error:
        print(f"the writer got {error.sqlite_errorname}", flush=True)


def try_commit(connection):
    with contextlib.suppress(sqlite3.OperationalError):
        connection.execute("COMMIT")


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        first = sqlite_support.connect_database(nodes.file, PARAMETERS)
        first.executescript("CREATE TABLE accounts (id); CREATE VIRTUAL TABLE notes USING fts5(text)")
        barrier = multiprocessing.Barrier(2)
        writer = multiprocessing.Process(target=insert_note, args=(nodes.file, barrier))
        writer.start()
        barrier.wait()
        first.execute("BEGIN IMMEDIATE")
        first.execute("INSERT INTO accounts VALUES (1)")
        barrier.wait()
        time.sleep(0.5)
        with sqlite_support.pause_nodes(nodes, nodes.logs):
            threading.Thread(target=try_commit, args=(first,)).start()
            time.sleep(0.3)
            if not sqlite_support.IS_CONTROL:
                nodes.kill_node("primary")
                nodes.start_node("primary")
        writer.join(60)
        print(f"exit code of the writer: {writer.exitcode}")
        return int(writer.exitcode != 0)


sqlite_support.run_main(main)
