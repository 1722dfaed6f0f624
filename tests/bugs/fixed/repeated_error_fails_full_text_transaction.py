"""An ordinary error fails a transaction that has written to a full-text table, if the previous statement failed too.

`may_have_lost_terms` reads the connection's error code, which is still that of the previous statement if the driver
has cached this one and binds nothing. `--control` runs the failing query once.
"""

import contextlib
import sqlite3

import cluster
import sqlite_support


def main():
    with cluster.Cluster("--replicas", 0).create() as nodes:
        connection = sqlite_support.connect_database(nodes.file, "node=primary&role=primary")
        connection.execute("CREATE VIRTUAL TABLE notes USING fts5(text)")
        connection.execute("BEGIN")
        connection.execute("INSERT INTO notes VALUES ('{')")
        for _ in range(1 if sqlite_support.IS_CONTROL else 2):
            with contextlib.suppress(sqlite3.OperationalError):
                connection.execute("SELECT json('{')").fetchall()
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute("COMMIT")
        (row_count,) = connection.execute("SELECT count(*) FROM notes").fetchone()
    print(f"expected row_count=1; actual {row_count=}")
    return int(row_count != 1)


sqlite_support.run_main(main)
