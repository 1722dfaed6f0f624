"""On SQLite 3.39, a transaction returns the row count of a commit that is lost, and ends with no error.

In 3.39, `ROLLBACK` has no instruction that checks for an interrupt, so the library cannot fail it.
OLD_SQLITE_DIRECTORY holds that version's libsqlite3.so.0.

--control: the script uses the system's SQLite.
"""

import os
import sqlite3

from cluster import Cluster
from lost_commit_support import (
    connect_writers,
    lose_commit,
    query_durable_rows,
    restart_with_sqlite,
    try_execute,
)
from sqlite_support import IS_CONTROL, run_main

SCHEMA = "CREATE TABLE payments (receipt)"


def main() -> int:
    with Cluster("--replicas", 1).create() as nodes:
        first, second = connect_writers(nodes, SCHEMA)
        with lose_commit(nodes, first, "INSERT INTO payments VALUES (0)"):
            second.execute("BEGIN IMMEDIATE")
            results = [try_execute(second, "UPDATE payments SET receipt = 1")]
            results.append(try_execute(second, "ROLLBACK"))
        assert query_durable_rows(nodes, "SELECT * FROM payments") == [], "nothing was lost"
    row_count = second.total_changes
    print(f"SQLite {sqlite3.sqlite_version}: {row_count=} {results=}")
    return int(row_count > 0 and results == [[], []])


if not IS_CONTROL and sqlite3.sqlite_version_info[:2] != (3, 39):
    restart_with_sqlite(os.environ.get("OLD_SQLITE_DIRECTORY", "/opt/porthold-sqlite-3.39/lib"))
run_main(main)
