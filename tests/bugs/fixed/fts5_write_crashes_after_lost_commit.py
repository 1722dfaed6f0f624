"""A transaction's first write to an FTS5 table gets SIGSEGV if the commit before it is not durable in time.

FTS5's `xBegin` runs `PRAGMA data_version`, which waits for that commit, fails, and rolls the
transaction back. SQLite 3.40 ignores the error, and `sqlite3VtabBegin` uses an array that the rollback
has freed.

--control: the table is an ordinary one.
"""

import multiprocessing
import sqlite3
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, wait_until
from sqlite_support import IS_CONTROL, connect_database, pause_nodes, run_main

PARAMETERS = "role=primary&node=primary&timeout_ms=2000"


def insert_note(cluster_file):
    connection = connect_database(cluster_file, PARAMETERS, timeout=30)
    connection.execute("SELECT * FROM notes").fetchall()
    connection.execute("BEGIN IMMEDIATE")
    try:
        connection.execute("INSERT INTO notes VALUES ('paid')")
        connection.execute("COMMIT")
    except sqlite3.OperationalError:
        return
    raise AssertionError("the commit succeeded while the log was paused")


def main():
    with Cluster("--replicas", 0).create() as nodes, ThreadPoolExecutor() as pool:
        holder = connect_database(nodes.file, PARAMETERS)
        table = "TABLE notes (body)" if IS_CONTROL else "VIRTUAL TABLE notes USING fts5 (body)"
        holder.executescript(f"CREATE {table}; CREATE TABLE accounts (balance)")
        holder.executescript("BEGIN; INSERT INTO accounts VALUES (100)")
        writer = multiprocessing.get_context("fork").Process(target=insert_note, args=[nodes.file])
        writer.start()

        def is_writer_queued():
            return nodes.get_metrics("primary").get("write_lock_waiters") == 1

        assert wait_until(is_writer_queued, 30) is not None, "the writer did not request the lock"
        with pause_nodes(nodes, nodes.logs):
            pool.submit(holder.commit)
            writer.join(60)
    print(f"expected: exit_code=0; actual: exit_code={writer.exitcode}")
    return int(writer.exitcode != 0)


run_main(main)
