"""A RETURNING finishes with no commit if a later cursor that no check can refuse is unfinished.

With --control, that cursor is closed first.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

LATER_STATEMENTS = ["EXPLAIN DELETE FROM orders", "PRAGMA temp.journal_mode"]


def main():
    deferred_count = 0
    with start_services() as nodes:
        connection = connect_database(nodes.file, "role=primary&autocommit_returning=1")
        connection.execute("CREATE TABLE orders (id)")
        other = connect_database(nodes.file)
        for order_id, sql in enumerate(LATER_STATEMENTS):
            cursor = connection.execute("INSERT INTO orders VALUES (?) RETURNING id", [order_id])
            with contextlib.suppress(sqlite3.OperationalError):
                later_cursor = connection.execute(sql)
                if IS_CONTROL:
                    later_cursor.close()
                rows = cursor.fetchall()
                committed = other.execute("SELECT id FROM orders WHERE id = ?", [order_id])
                deferred_count += committed.fetchall() != rows
                later_cursor.close()
            cursor.close()
    print(f"expected: a row for each success; actual: {deferred_count=}")
    return int(deferred_count > 0)


run_main(main)
