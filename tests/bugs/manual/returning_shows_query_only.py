"""PRAGMA query_only reads 1 at a row of a RETURNING on an attached database, though nobody set it.

With --control, the RETURNING ends first.
"""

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
        [(query_only,)] = connection.execute("PRAGMA query_only").fetchall()
        cursor.fetchall()
    print(f"expected: 0; actual: {query_only=}")
    return query_only


run_main(main)
