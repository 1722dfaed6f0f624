"""A database whose recorded name has no directory opens under any directory's name.

Release 0.5.0 recorded these bytes for a file name of 56 to 64 bytes in any directory. `--control` records the directory.
"""

import sqlite3

import cluster
import sqlite_support


def main():
    directory = "/srv/production/" if sqlite_support.IS_CONTROL else ""
    with cluster.Cluster("--replicas", 0).create() as nodes:
        suffix = f"{'n' * 56}?vfs=porthold&cluster={nodes.file}&node=primary&role=primary&timeout_ms=60000"
        sqlite3.connect(f"file:{directory}{suffix}", uri=True).execute("CREATE TABLE accounts (id)")
        sqlite3.connect(f"file:/srv/production/{suffix}", uri=True).execute("SELECT * FROM accounts")
        try:
            sqlite3.connect(f"file:/srv/staging/{suffix}", uri=True).execute("SELECT * FROM accounts")
        except sqlite3.OperationalError as error:
            assert "holds only one" in str(error), error
            print("the other name is refused")
            return 0
        print("the other name opens")
        return 1


sqlite_support.run_main(main)
