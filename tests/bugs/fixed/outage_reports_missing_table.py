"""While the log is down, a query of a new table fails with an I/O error, not "no such table" (SQ2, B4).

Another connection has created the table, and its commit was acknowledged. With `role=primary`, a read
must include that commit, or wait and fail. SQLite checks its cached schema after such an error, and
ignores the failure of that check's lock. `--control` does not pause the log.
"""

import sqlite3
import time

import cluster
import sqlite_support


def main():
    with cluster.Cluster("--replicas", 0).create() as nodes:
        parameters = "node=primary&role=primary"
        writer = sqlite_support.connect_database(nodes.file, parameters)
        writer.execute("CREATE TABLE accounts (id)")
        reader = sqlite_support.connect_database(nodes.file, f"{parameters}&timeout_ms=1000")
        reader.execute("SELECT * FROM accounts").fetchall()
        writer.executescript("CREATE TABLE refunds (id); INSERT INTO refunds VALUES (1)")
        with sqlite_support.pause_nodes(nodes, [] if sqlite_support.IS_CONTROL else nodes.logs):
            time.sleep(0.1)
            try:
                print(reader.execute("SELECT * FROM refunds").fetchall())
            except sqlite3.OperationalError as error:
                print(f"{error.sqlite_errorname}: {error}")
                return int(not error.sqlite_errorname.startswith("SQLITE_IOERR"))
        return 0


sqlite_support.run_main(main)
