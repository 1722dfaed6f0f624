"""While a read cursor is open, a connection reads the header of its commit that has failed.

With --control, the cursor is closed before the transaction.
"""

import sqlite3

import support
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file)
        connection.executescript(
            "CREATE TABLE accounts (id); INSERT INTO accounts VALUES (1), (2); PRAGMA user_version=1"
        )
        cursor = connection.execute("SELECT id FROM accounts")
        if IS_CONTROL:
            cursor.close()
        connection.execute("BEGIN")
        connection.execute("PRAGMA user_version=2")
        successor = support.start_sqlite_process(
            f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&takeover=1"
        )
        support.execute_in_process(successor, "INSERT INTO accounts VALUES (3)")
        try:
            connection.execute("COMMIT")
            raise AssertionError("a replaced primary has committed")
        except sqlite3.OperationalError:
            assert not connection.in_transaction
        try:
            [(user_version,)] = connection.execute("PRAGMA user_version").fetchall()
        except sqlite3.OperationalError:
            user_version = None
        try:
            is_image_zeroed = not any(connection.serialize())
        except sqlite3.OperationalError:
            is_image_zeroed = False
    print(f"expected: committed data or errors; actual: {user_version=} {is_image_zeroed=}")
    return int(user_version == 2 or is_image_zeroed)


run_main(main)
