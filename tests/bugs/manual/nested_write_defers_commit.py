"""Behind an unfinished RETURNING, a write by an SQL function succeeds with no commit.

With --control, the cursor of the RETURNING is closed first.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file, "role=primary&autocommit_returning=1")
        connection.executescript("CREATE TABLE orders (id); CREATE TABLE payments (id)")
        connection.create_function(
            "add_payment", 0, lambda: connection.execute("INSERT INTO payments VALUES (1)").rowcount
        )
        cursor = connection.execute("INSERT INTO orders VALUES (1), (2) RETURNING id")
        if IS_CONTROL:
            cursor.close()
        success_count = 0
        with contextlib.suppress(sqlite3.OperationalError):
            [(success_count,)] = connection.execute("SELECT add_payment()").fetchall()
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
