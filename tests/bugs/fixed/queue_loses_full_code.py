"""A queued script that fills the database fails with SQLITE_ERROR, not SQLITE_FULL.

--control: the statement runs directly on the connection.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

SCRIPT = "INSERT INTO receipts VALUES (zeroblob(5000000))"


def main():
    with start_services("--page-count", 300) as nodes:
        connection = connect_database(nodes.file)
        connection.execute("CREATE TABLE receipts (body)")
        try:
            connection.execute(
                *([SCRIPT] if IS_CONTROL else ["SELECT porthold_execute(?)", [SCRIPT]])
            )
        except sqlite3.Error as error:
            print(f"expected: SQLITE_FULL; actual: {error.sqlite_errorname} {error}")
            return int(error.sqlite_errorname != "SQLITE_FULL")
    return 2


run_main(main)
