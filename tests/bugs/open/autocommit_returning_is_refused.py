"""Django's `migrate` and SQLAlchemy's AUTOCOMMIT insert with RETURNING outside a transaction, which is refused.

--control: the URI has autocommit_returning=1.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file, "role=primary" + "&autocommit_returning=1" * IS_CONTROL)
        connection.execute("CREATE TABLE migrations (id INTEGER PRIMARY KEY, name)")
        try:
            result = connection.execute("INSERT INTO migrations (name) VALUES ('a') RETURNING id").fetchall()
        except sqlite3.Error as error:
            result = repr(error)
    print(f"expected: [(1,)]; actual: {result}")
    return int(result != [(1,)])


run_main(main)
