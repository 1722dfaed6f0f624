"""Runs a SQL transaction on top of a commit that never becomes durable."""

import contextlib
import os
import sqlite3
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import cluster
from sqlite_support import connect_database

PARAMETERS = "node=replica-0&role=primary&consistency=session&timeout_ms=3000"


def connect_writers(nodes: cluster.Cluster, schema: str) -> list[sqlite3.Connection]:
    """Returns two connections whose node has cached the pages of `schema`."""
    connections = [connect_database(nodes.file, PARAMETERS, timeout=60) for _ in range(2)]
    connections[0].executescript(schema)
    for connection in connections:
        connection.execute("PRAGMA integrity_check").fetchall()
    return connections


def try_execute(connection: sqlite3.Connection, sql: str) -> list[tuple] | str:
    """Returns the rows of `sql`, or the name of its error code."""
    try:
        return connection.execute(sql).fetchall()
    except sqlite3.Error as error:
        return error.sqlite_errorname


@contextlib.contextmanager
def lose_commit(nodes: cluster.Cluster, connection: sqlite3.Connection, sql: str) -> Iterator[None]:
    """The next holder of the write lock builds on the commit of `sql`, which is lost at the exit."""
    connection.execute("BEGIN IMMEDIATE")
    connection.execute(sql)
    for name in nodes.logs:
        cluster.pause_process(nodes.processes[name])
    with ThreadPoolExecutor() as pool:
        pool.submit(connection.execute, "COMMIT")
        yield
        for name in ["primary", *nodes.logs]:
            nodes.kill_node(name)
    for name in ["primary", *nodes.logs]:
        nodes.start_node(name)


def query_durable_rows(nodes: cluster.Cluster, sql: str) -> list[tuple]:
    connection = connect_database(nodes.file, "node=primary&role=primary&timeout_ms=60000")
    return connection.execute(sql).fetchall()


def restart_with_sqlite(library_directory: str) -> None:
    """Runs the script again, on the libsqlite3.so.0 in `library_directory`."""
    assert os.environ.get("LD_LIBRARY_PATH") != library_directory, f"bad {library_directory=}"
    environment = {**os.environ, "LD_LIBRARY_PATH": library_directory}
    os.execve(sys.executable, [sys.executable, *sys.argv], environment)
