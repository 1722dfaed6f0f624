"""An autocommit write behind an unfinished `PRAGMA journal_mode` must be durable, or some call must fail.

With --control, the pragma's row is fetched before the write.
"""

import sqlite3

import support
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file)
        connection.execute("CREATE TABLE payments (amount INTEGER)")
        cursor = connection.execute("PRAGMA journal_mode=WAL")
        if IS_CONTROL:
            cursor.fetchall()
        errors = []
        try:
            connection.execute("INSERT INTO payments VALUES (100)")
            connection.commit()
        except sqlite3.Error as error:
            errors.append(error)
        assert not connection.in_transaction
        successor = support.start_sqlite_process(
            f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&takeover=1"
        )
        rows = support.execute_in_process(successor, "SELECT amount FROM payments")
        assert rows in ("[]", "[(100,)]"), f"{rows=}"
        try:
            cursor.close()
            connection.execute("SELECT amount FROM payments").fetchall()
            connection.close()
        except sqlite3.Error as error:
            errors.append(error)
    print(f"expected: the payment, or an error; actual: rows={rows} {errors=}")
    return int(rows == "[]" and not errors)


run_main(main)
