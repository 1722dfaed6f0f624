"""A database must not serve old rows if exclusive locking is switched off after a refusal.

Exclusive locking is requested in a transaction, where SQLite would keep its lock. With --control, it is not.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        writer = connect_database(nodes.file)
        writer.execute("CREATE TABLE accounts AS SELECT 100 AS balance")
        reader = connect_database(nodes.file, "consistency=latest")
        reader.executescript("ATTACH ':memory:' AS local; BEGIN; SELECT * FROM accounts")
        for name in ["local.locking_mode", "locking_mode"]:
            with contextlib.suppress(sqlite3.OperationalError):
                reader.execute(f"PRAGMA {name}={'NORMAL' if IS_CONTROL else 'EXCLUSIVE'}").fetchall()
        reader.execute("COMMIT")
        writer.execute("UPDATE accounts SET balance = 500")
        rows = reader.execute("SELECT balance FROM accounts").fetchall()
        reader.execute("PRAGMA locking_mode=NORMAL").fetchall()
        rows += reader.execute("SELECT balance FROM accounts").fetchall()
    print(f"expected: the acknowledged balance of 500 twice; actual: {rows=}")
    return int(rows != [(500,), (500,)])


run_main(main)
