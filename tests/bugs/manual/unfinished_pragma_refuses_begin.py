"""BEGIN IMMEDIATE must succeed beside an unfinished pragma that ends before the COMMIT.

With --control, the pragma's row is fetched first.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file)
        connection.execute("CREATE TABLE payments (amount)")
        cursor = connection.execute("PRAGMA journal_mode=WAL")
        if IS_CONTROL:
            cursor.fetchall()
        try:
            connection.execute("BEGIN IMMEDIATE")
        except sqlite3.OperationalError as error:
            print(f"expected: a commit; actual: {error.sqlite_errorname} {error}")
            return 1
        cursor.execute("INSERT INTO payments VALUES (30)")
        connection.commit()
        rows = connect_database(nodes.file).execute("SELECT * FROM payments").fetchall()
        assert rows == [(30,)], f"{rows=}"
    print("expected: a commit; actual: a commit")
    return 0


run_main(main)
