"""A query inside an SQL function misses an acknowledged commit while a plain `sqlite3.Cursor` is unfinished.

The guide says that a statement fails with SQLITE_BUSY_SNAPSHOT if such a cursor would make it miss a commit.
`--control` makes the cursor with `connection.cursor()`.
"""

import os
import sqlite3
import sys

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])

import cluster
import porthold


def main():
    with cluster.Cluster("--replicas", 0).create() as nodes:
        writer, reader = (porthold.connect("bank", nodes.file, isolation_level=None) for _ in range(2))
        writer.execute("CREATE TABLE accounts (balance INTEGER)")
        writer.execute("INSERT INTO accounts VALUES (100), (100), (100)")
        reader.create_function("get_balance", 0, lambda: reader.execute("SELECT min(balance) FROM accounts").fetchone()[0])
        cursor = reader.cursor() if "--control" in sys.argv else sqlite3.Cursor(reader)
        cursor.execute("SELECT * FROM accounts").fetchone()
        writer.execute("UPDATE accounts SET balance = 75")
        try:
            (result,) = reader.execute("SELECT get_balance()").fetchone()
        except sqlite3.OperationalError as error:
            result = error
    print(f"expected 75 or an error; actual {result=}")
    return int(result == 100)


sys.exit(main())
