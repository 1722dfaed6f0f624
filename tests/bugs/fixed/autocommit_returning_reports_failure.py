"""With autocommit_returning=1, Python raises a failed commit in the calls that Django and SQLAlchemy make.

They fetch a single row with fetchone, and several with fetchall. docs/reference/sqlite.md relies on this.
"""

import sqlite3

from sqlite_support import connect_database, pause_nodes, run_main, start_services


def main():
    error_names = []
    with start_services() as nodes:
        for method, values in [("fetchone", "(1)"), ("fetchall", "(1), (2)")]:
            parameters = "role=primary&takeover=1&autocommit_returning=1&timeout_ms=5000"
            connection = connect_database(nodes.file, parameters)
            connection.execute("CREATE TABLE IF NOT EXISTS ledger (amount)")
            cursor = connection.execute(f"INSERT INTO ledger VALUES {values} RETURNING amount")
            with pause_nodes(nodes, nodes.logs):
                try:
                    getattr(cursor, method)()
                except sqlite3.Error as error:
                    error_names.append(error.sqlite_errorname)
            connection.close()
            assert nodes.wait_ready(60) is not None
    print(f"expected: SQLITE_IOERR_FSYNC twice; actual: {error_names}")
    return int(error_names != ["SQLITE_IOERR_FSYNC"] * 2)


run_main(main)
