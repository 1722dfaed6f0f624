"""An attached database must not serve old rows once exclusive locking is switched off again.

Exclusive locking begins in a transaction, so SQLite keeps its lock. With --control, it never begins.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        writer = connect_database(nodes.file)
        writer.execute("CREATE TABLE accounts AS SELECT 100 AS balance")
        reader = sqlite3.connect("file::memory:", uri=True, isolation_level=None)
        parameters = f"cluster={nodes.file}&allow_attach=1&consistency=latest"
        reader.execute("ATTACH ? AS bank", [f"file:bank?vfs=porthold&{parameters}"])
        reader.executescript(f"""
            BEGIN;
            SELECT * FROM accounts;
            PRAGMA locking_mode={"NORMAL" if IS_CONTROL else "EXCLUSIVE"};
            COMMIT""")
        writer.execute("UPDATE accounts SET balance = 500")
        reader.execute("PRAGMA locking_mode=NORMAL").fetchall()
        try:
            (balance,) = reader.execute("SELECT balance FROM accounts").fetchone()
        except sqlite3.OperationalError:
            balance = None
    print(f"expected: the acknowledged balance of 500, or an error; actual: {balance=}")
    return int(balance not in (500, None))


run_main(main)
