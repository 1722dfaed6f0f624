"""Behind a RETURNING that wrote a virtual table, an SQL function's write succeeds with no commit.

The function names its table in single quotes. With --control, it uses double quotes.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

SCHEMA = """
    CREATE TABLE orders (id);
    CREATE TABLE card_payments (id);
    CREATE VIRTUAL TABLE notes USING fts5(text);
    CREATE TRIGGER add_note AFTER INSERT ON orders BEGIN INSERT INTO notes VALUES ('new'); END
"""
TABLE = '"main"."card_payments"' if IS_CONTROL else "'main'.'card_payments'"


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file, "role=primary&autocommit_returning=1")
        connection.executescript(SCHEMA)
        connection.create_function(
            "add_payment", 0, lambda: connection.execute(f"INSERT INTO {TABLE} VALUES (1)").rowcount
        )
        cursor = connection.execute("INSERT INTO orders VALUES (1), (2) RETURNING id")
        success_count = 0
        with contextlib.suppress(sqlite3.OperationalError):
            [(success_count,)] = connection.execute("SELECT add_payment()").fetchall()
        assert not connection.in_transaction
        # A later rollback loses the payment, as a crash or a failed commit would.
        connection.execute("BEGIN")
        connection.execute("ROLLBACK")
        cursor.close()
        other = connect_database(nodes.file)
        (row_count,) = other.execute("SELECT count(*) FROM card_payments").fetchone()
    print(f"expected: a row for each success; actual: {success_count=} {row_count=}")
    return int(row_count != success_count)


run_main(main)
