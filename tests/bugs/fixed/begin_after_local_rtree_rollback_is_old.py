"""A rollback under a temporary R-tree must not leave the next explicit transaction on an old snapshot.

The transaction only reads the Porthold database. With --control, the temporary table is no R-tree.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        writer = connect_database(nodes.file)
        writer.execute("CREATE TABLE accounts AS SELECT 1 AS id, 100 AS balance")
        reader = connect_database(nodes.file, "role=replica&consistency=latest")
        reader.execute(
            "CREATE TABLE temp.places (id INTEGER PRIMARY KEY, low, high)"
            if IS_CONTROL
            else "CREATE VIRTUAL TABLE temp.places USING rtree(id, low, high)"
        )
        with contextlib.suppress(sqlite3.IntegrityError):
            # The second row conflicts with the first.
            reader.execute("""
                INSERT OR ROLLBACK INTO places
                SELECT id, 1, 2 FROM accounts UNION ALL SELECT id, 1, 2 FROM accounts""")
        assert not reader.in_transaction
        writer.execute("UPDATE accounts SET balance = 500")
        reader.execute("BEGIN")
        try:
            (balance,) = reader.execute("SELECT balance FROM accounts").fetchone()
        except sqlite3.OperationalError:
            balance = None
    print(f"expected: the acknowledged balance of 500, or an error; actual: {balance=}")
    return int(balance not in (500, None))


run_main(main)
