"""The end of a RETURNING on an attached database clears a query_only that was set at its row.

With --control, the RETURNING ends first.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, run_main, start_services

PARAMETERS = "vfs=porthold&role=primary&allow_attach=1&autocommit_returning=1"


def main():
    with start_services() as nodes:
        connection = sqlite3.connect("file::memory:", uri=True, isolation_level=None)
        connection.execute("ATTACH ? AS bank", [f"file:bank?cluster={nodes.file}&{PARAMETERS}"])
        connection.execute("CREATE TABLE bank.orders (id)")
        cursor = connection.execute("INSERT INTO orders VALUES (1), (2) RETURNING id")
        if IS_CONTROL:
            cursor.fetchall()
        connection.execute("PRAGMA query_only=1")
        cursor.fetchall()
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute("DELETE FROM orders")
        (row_count,) = connection.execute("SELECT count(*) FROM orders").fetchone()
    print(f"expected: a refused DELETE and 2 rows; actual: {row_count=}")
    return int(row_count != 2)


run_main(main)
