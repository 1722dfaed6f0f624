"""After a new trace callback, a rollback under an FTS5 table must not keep the transaction's snapshot.

On SQLite 3.40 the table has a blob open after a write. With --control, the callback is not changed.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    balances = []
    with start_services() as nodes:
        writer = connect_database(nodes.file)
        writer.execute("CREATE TABLE accounts AS SELECT 100 AS balance")
        for schema in ["temp", "main"]:
            connection = connect_database(nodes.file)
            connection.executescript(f"""
                PRAGMA mmap_size=0;
                CREATE TEMP TABLE ids (id UNIQUE);
                CREATE VIRTUAL TABLE {schema}.notes USING fts5(text);
                INSERT INTO notes VALUES ('sent');
                BEGIN;
                SELECT * FROM accounts;
                INSERT INTO notes VALUES ('paid')""")
            if not IS_CONTROL:
                connection.set_trace_callback(len)
            with contextlib.suppress(sqlite3.IntegrityError):
                connection.execute("INSERT OR ROLLBACK INTO ids VALUES (1), (1)")
            assert not connection.in_transaction
            writer.execute("UPDATE accounts SET balance = balance + 1")
            balances += connection.execute("SELECT balance FROM accounts").fetchone()
    print(f"expected: [101, 102]; actual: {balances=}")
    return int(balances != [101, 102])


run_main(main)
