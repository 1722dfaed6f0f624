"""After a conflict rolls back a write to an R-tree, porthold_token must not allow a stale read.

The connection's authorizer denies pragmas. No fault is needed. With --control, it takes no token.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def deny_pragmas(action, *_):
    return sqlite3.SQLITE_DENY if action == sqlite3.SQLITE_PRAGMA else sqlite3.SQLITE_OK


def main():
    with start_services() as nodes:
        connection, writer = connect_database(nodes.file), connect_database(nodes.file)
        connection.executescript("""
            CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance);
            INSERT INTO accounts VALUES (1, 100);
            CREATE VIRTUAL TABLE places USING rtree(id, low, high)""")
        connection.set_authorizer(deny_pragmas)
        connection.execute("BEGIN")
        connection.execute("INSERT INTO places VALUES (1, 1, 2)")
        with contextlib.suppress(sqlite3.IntegrityError):
            connection.execute("INSERT OR ROLLBACK INTO accounts VALUES (1, 0)")
        assert not connection.in_transaction
        if not IS_CONTROL:
            with contextlib.suppress(sqlite3.Error):
                connection.execute("SELECT porthold_token()").fetchall()
        writer.execute("UPDATE accounts SET balance = 500")
        try:
            [(balance,)] = connection.execute("SELECT balance FROM accounts")
        except sqlite3.Error as error:
            print(f"the read was refused: {error}")
            return 0
    print(f"expected: an error or the acknowledged balance of 500; actual: {balance=}")
    return int(balance != 500)


run_main(main)
