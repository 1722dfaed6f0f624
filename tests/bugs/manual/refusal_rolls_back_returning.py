"""The refusal of a write behind an unfinished RETURNING also rolls that statement back, silently.

With --control, the cursor is closed before the first attempt of the write.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file, "role=primary&autocommit_returning=1")
        connection.executescript("CREATE TABLE orders (id); CREATE TABLE payments (order_id)")
        cursor = connection.execute("INSERT INTO orders VALUES (1), (2) RETURNING id")
        row = cursor.fetchone()
        if IS_CONTROL:
            cursor.close()
        try:
            connection.execute("INSERT INTO payments VALUES (?)", row)
        except sqlite3.OperationalError:
            # This is the advice in the refusal's message.
            cursor.close()
            connection.execute("INSERT INTO payments VALUES (?)", row)
        cursor.close()
        (order_count,) = connection.execute("SELECT count(*) FROM orders").fetchone()
    print(f"expected: order_count=2; actual: {order_count=}")
    return int(order_count != 2)


run_main(main)
