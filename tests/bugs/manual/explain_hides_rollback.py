"""A transaction that Python commits without an error must be durable.

It pays and then explains a pragma, while the page nodes are paused. The database has an FTS5 table
that this connection has not used. With --control, nothing pauses.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, pause_nodes, run_main, start_services
from support import execute_in_process, start_sqlite_process


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file)
        connection.executescript("""
            CREATE TABLE accounts AS SELECT 100 AS balance;
            CREATE TABLE filler AS SELECT zeroblob(1000000);
            CREATE VIRTUAL TABLE notes USING fts5(body)""")
        connection.close()
        # Python's default: a write begins a transaction.
        connection = connect_database(nodes.file, "role=primary&timeout_ms=3000", isolation_level="")
        connection.execute("UPDATE accounts SET balance = 130")
        try:
            with pause_nodes(nodes, [] if IS_CONTROL else nodes.pages):
                connection.execute("EXPLAIN PRAGMA table_list").fetchall()
            connection.commit()
        except sqlite3.Error as error:
            print(f"the rollback was reported: {error}")
            return int(IS_CONTROL)
        with start_sqlite_process(f"file:bank?vfs=porthold&cluster={nodes.file}") as process:
            balances = execute_in_process(process, "SELECT balance FROM accounts")
    assert balances.startswith("["), balances
    print(f"expected: an error or a balance of 130; actual: no error, {balances}")
    return int(balances != "[(130,)]")


run_main(main)
