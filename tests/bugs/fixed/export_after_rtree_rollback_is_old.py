"""After a conflict rolls back a write to an R-tree, porthold_export must include later commits.

No fault is needed. With --control, the transaction writes no R-tree.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection, writer = connect_database(nodes.file), connect_database(nodes.file)
        connection.executescript("""
            CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance);
            INSERT INTO accounts VALUES (1, 100);
            CREATE VIRTUAL TABLE places USING rtree(id, low, high)""")
        connection.execute("BEGIN")
        if not IS_CONTROL:
            connection.execute("INSERT INTO places VALUES (1, 1, 2)")
        with contextlib.suppress(sqlite3.IntegrityError):
            connection.execute("INSERT OR ROLLBACK INTO accounts VALUES (1, 0)")
        assert not connection.in_transaction
        writer.execute("UPDATE accounts SET balance = 500")
        path = f"{nodes.directory}/export.db"
        try:
            connection.execute("SELECT porthold_export(?)", [path]).fetchall()
        except sqlite3.Error as error:
            print(f"the export was refused: {error}")
            return 0
        (balance,) = sqlite3.connect(path).execute("SELECT balance FROM accounts").fetchone()
    print(f"expected: the acknowledged balance of 500 in the export; actual: {balance=}")
    return int(balance != 500)


run_main(main)
