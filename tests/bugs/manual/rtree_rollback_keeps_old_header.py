"""After an error rolls back a write to an R-tree, the next transaction reads an old header.

--control: the write that is rolled back is to a plain table.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        writer = connect_database(nodes.file)
        writer.executescript("""
            CREATE TABLE plain (id INTEGER PRIMARY KEY, low, high);
            CREATE VIRTUAL TABLE spatial USING rtree(id, low, high)""")
        connection = connect_database(nodes.file)
        table = "plain" if IS_CONTROL else "spatial"
        with contextlib.suppress(sqlite3.IntegrityError):
            connection.execute(f"INSERT OR ROLLBACK INTO {table} VALUES (1, 1, 2), (1, 1, 2)")
            raise AssertionError("the statement had no conflict")
        writer.execute("PRAGMA user_version=1")
        user_version = None
        with contextlib.suppress(sqlite3.OperationalError):
            (user_version,) = connection.execute("PRAGMA user_version").fetchone()
    print(f"expected: 1 or an error; actual: {user_version=}")
    return int(user_version == 0)


run_main(main)
