"""`ROLLBACK TO` still drops every table if `PRAGMA journal_mode` made the connection's first request for the write lock.

The connection last saw an empty database. `--control` leaves out the change of the journal mode.
"""

import cluster
import sqlite_support

PARAMETERS = "node=primary&role=primary"


def main():
    with cluster.Cluster("--replicas", 0).create() as nodes:
        connection = sqlite_support.connect_database(nodes.file, PARAMETERS)
        connection.execute("PRAGMA journal_mode=TRUNCATE").fetchall()
        sqlite_support.connect_database(nodes.file, PARAMETERS).execute("CREATE TABLE accounts AS SELECT 100")
        if not sqlite_support.IS_CONTROL:
            connection.execute("PRAGMA journal_mode=DELETE").fetchall()
        connection.executescript("SAVEPOINT a; PRAGMA user_version=3; ROLLBACK TO a; RELEASE a")
        observer = sqlite_support.connect_database(nodes.file, PARAMETERS)
        tables = observer.execute("SELECT name FROM sqlite_schema").fetchall()
    print(f"{tables=}")
    return int(not tables)


sqlite_support.run_main(main)
