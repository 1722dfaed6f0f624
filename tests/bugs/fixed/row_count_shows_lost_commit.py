"""A row count, a rowid and a function's argument show a commit that is then lost.

--control: the transaction uses a table that the lost commit has not changed.
"""

import contextlib
import sqlite3

from cluster import Cluster
from lost_commit_support import connect_writers, lose_commit, query_durable_rows
from sqlite_support import IS_CONTROL, run_main

SCHEMA = """CREATE TABLE payments (id INTEGER PRIMARY KEY, amount);
    CREATE TABLE refunds (id INTEGER PRIMARY KEY, amount)"""
TABLE = "refunds" if IS_CONTROL else "payments"


def main() -> int:
    with Cluster("--replicas", 1).create() as nodes:
        first, second = connect_writers(nodes, SCHEMA)
        arguments, row_count, rowid = [], 0, 1
        second.create_function("record", 1, arguments.append)
        with lose_commit(nodes, first, "INSERT INTO payments VALUES (7, 25)"):
            second.execute("BEGIN IMMEDIATE")
            with contextlib.suppress(sqlite3.OperationalError):
                row_count = second.execute(f"UPDATE {TABLE} SET amount = record(amount)").rowcount
                rowid = second.execute(f"INSERT INTO {TABLE} VALUES (NULL, 1)").lastrowid
        assert query_durable_rows(nodes, "SELECT * FROM payments") == [], "nothing was lost"
    print(f"expected: row_count=0 rowid=1 arguments=[]; actual: {row_count=} {rowid=} {arguments=}")
    return int((row_count, rowid, arguments) != (0, 1, []))


run_main(main)
