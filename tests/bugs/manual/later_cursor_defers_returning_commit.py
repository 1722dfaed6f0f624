"""A RETURNING finishes with no commit if a pragma's cursor was opened behind it and is unfinished.

With --control, the pragma's cursor is closed first.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file, "role=primary&autocommit_returning=1")
        connection.execute("CREATE TABLE orders (id)")
        cursor = connection.execute("INSERT INTO orders VALUES (1), (2) RETURNING id")
        success_count = 0
        with contextlib.suppress(sqlite3.OperationalError):
            pragma = connection.execute("PRAGMA journal_mode")
            if IS_CONTROL:
                pragma.close()
            success_count = len(cursor.fetchall())
        other = connect_database(nodes.file)
        (row_count,) = other.execute("SELECT count(*) FROM orders").fetchone()
    print(f"expected: a row for each success; actual: {success_count=} {row_count=}")
    return int(row_count < success_count)


run_main(main)
