"""A URI with role=replica writes if it also has the unknown parameter handle_role=primary.

With --control, the parameter has another prefix.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    parameters = f"role=replica&{'other' if IS_CONTROL else 'handle'}_role=primary"
    with start_services() as nodes:
        with contextlib.suppress(sqlite3.OperationalError):
            connect_database(nodes.file, parameters).execute("CREATE TABLE accounts (id)")
        reader = connect_database(nodes.file, "role=replica")
        (table_count,) = reader.execute("SELECT count(*) FROM sqlite_schema").fetchone()
    print(f"expected: a refused open and no table; actual: {table_count=}")
    return int(table_count != 0)


run_main(main)
