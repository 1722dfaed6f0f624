"""In a transaction, the wheel's `Cursor.rowcount` raises if another thread reads it.

The property runs `SELECT 1`, which `check_same_thread` refuses. The `sqlite3` module allows any thread
to read it.

--control: the connection is a plain `sqlite3.Connection`.
"""

import importlib
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster
from sqlite_support import IS_CONTROL, connect_database, run_main


def main():
    sys.path.append(str(Path(__file__).parents[3] / "python/src"))
    module = sqlite3 if IS_CONTROL else importlib.import_module("porthold")
    with Cluster("--replicas", 0).create() as nodes, ThreadPoolExecutor() as pool:
        connection = connect_database(
            nodes.file,
            "role=primary&node=primary",
            factory=module.Connection,
            check_same_thread=True,
        )
        connection.executescript("CREATE TABLE accounts (balance); BEGIN")
        cursor = connection.execute("INSERT INTO accounts VALUES (100)")
        future = pool.submit(lambda: cursor.rowcount)
        result = future.exception() or future.result()
    print(f"expected: 1; actual: {result!r}")
    return int(result != 1)


run_main(main)
