"""On SQLite 3.39, a pragma that uses only the header succeeds in a failed transaction that still has its lock.

In 3.39, such a pragma has no instruction that checks for an interrupt.
OLD_SQLITE_DIRECTORY holds that version's libsqlite3.so.0. `--control` uses the system's SQLite.
"""

import contextlib
import os
import sqlite3

import cluster
import sqlite_support
from lost_commit_support import restart_with_sqlite

PARAMETERS = "node=primary&role=primary"
SCHEMA = "CREATE TABLE notes AS SELECT zeroblob(100000) AS text"
PRAGMAS = ["user_version", "user_version=2", "APPLICATION_ID", "schema_version", "data_version", "freelist_count"]


def list_successful_pragmas(connection):
    pragmas = []
    for pragma in PRAGMAS:
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute(f"PRAGMA {pragma}").close()
            pragmas.append(pragma)
    return pragmas


def main():
    with cluster.Cluster("--replicas", 0, "--set", "prewarm=false", "--set", "readahead=false").create() as nodes:
        sqlite_support.connect_database(nodes.file, PARAMETERS).executescript(SCHEMA)
        nodes.connect("primary").check_call("CACHE.CLEAR")
        connection = sqlite_support.connect_database(nodes.file, f"{PARAMETERS}&timeout_ms=1000")
        connection.execute("BEGIN")
        # Python keeps the compiled statements.
        assert list_successful_pragmas(connection) == PRAGMAS
        # SQLite does not roll back at the error of a blob, and so keeps the write lock.
        blob = connection.blobopen("notes", "text", 1, readonly=True)
        with sqlite_support.pause_nodes(nodes, nodes.pages), contextlib.suppress(sqlite3.OperationalError):
            blob.read()
            raise AssertionError("the read did not fail")
        with contextlib.suppress(sqlite3.Error):
            blob.close()
        successful_pragmas = list_successful_pragmas(connection)
        connection.execute("ROLLBACK")
        assert connection.execute("PRAGMA user_version").fetchall() == [(0,)]
    print(f"SQLite {sqlite3.sqlite_version}: {successful_pragmas=}")
    return int(bool(successful_pragmas))


if not sqlite_support.IS_CONTROL and sqlite3.sqlite_version_info[:2] != (3, 39):
    restart_with_sqlite(os.environ.get("OLD_SQLITE_DIRECTORY", "/opt/porthold-sqlite-3.39/lib"))
sqlite_support.run_main(main)
