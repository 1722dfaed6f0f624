"""A rolled-back migration on a new connection commits an empty database (SQ1). SQLite does so on a local file too.

`--control` reads before the savepoint.
"""

import cluster
import sqlite_support

PARAMETERS = "node=primary&role=primary"


def main():
    with cluster.Cluster("--replicas", 0).create() as nodes:
        sqlite_support.connect_database(nodes.file, PARAMETERS).execute("CREATE TABLE accounts AS SELECT 100")
        connection = sqlite_support.connect_database(nodes.file, PARAMETERS)
        if sqlite_support.IS_CONTROL:
            connection.execute("PRAGMA user_version").fetchall()
        connection.executescript("SAVEPOINT a; PRAGMA user_version=3; ROLLBACK TO a; RELEASE a")
        observer = sqlite_support.connect_database(nodes.file, PARAMETERS)
        tables = observer.execute("SELECT name FROM sqlite_schema").fetchall()
    print(f"{tables=}")
    return int(not tables)


sqlite_support.run_main(main)
