"""A write behind an unfinished RETURNING succeeds with no commit after a new trace callback.

With --control, another statement runs between the callback's change and the RETURNING.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file, "role=primary&autocommit_returning=1")
        connection.executescript("CREATE TABLE orders (id); CREATE TABLE payments (id)")
        connection.set_trace_callback(lambda _: None)
        if IS_CONTROL:
            connection.execute("SELECT * FROM orders").fetchall()
        cursor = connection.execute("INSERT INTO orders VALUES (1), (2) RETURNING id")
        success_count = 0
        with contextlib.suppress(sqlite3.OperationalError):
            success_count = connection.execute("INSERT INTO payments VALUES (1)").rowcount
        assert not connection.in_transaction
        # A later rollback loses the payment, as a crash or a failed commit would.
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute("BEGIN")
            connection.execute("ROLLBACK")
        cursor.close()
        (row_count,) = connection.execute("SELECT count(*) FROM payments").fetchone()
    print(f"expected: a row for each success; actual: {success_count=} {row_count=}")
    return int(row_count != success_count)


run_main(main)
