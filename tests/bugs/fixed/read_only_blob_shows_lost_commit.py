"""With `PRAGMA mmap_size=0`, a read-only blob returns the bytes of a commit that is then lost.

The blob's statement has no trace event, and without `xFetch` SQLite calls no method of the file for a
page that it has cached. The transaction has not used the blob's row.

--control: the pragma is left out.
"""

import contextlib
import sqlite3

from cluster import Cluster
from lost_commit_support import connect_writers, lose_commit, query_durable_rows
from sqlite_support import IS_CONTROL, run_main

SCHEMA = """CREATE TABLE receipts (id INTEGER PRIMARY KEY, data);
    INSERT INTO receipts VALUES (1, 'open'), (2, 'open')"""


def main() -> int:
    with Cluster("--replicas", 1).create() as nodes:
        first, second = connect_writers(nodes, SCHEMA)
        if not IS_CONTROL:
            second.execute("PRAGMA mmap_size = 0")
        shown = None
        with lose_commit(nodes, first, "UPDATE receipts SET data = 'paid' WHERE id = 2"):
            second.execute("BEGIN IMMEDIATE")
            with contextlib.suppress(sqlite3.OperationalError):
                second.execute("UPDATE receipts SET data = 'void' WHERE id = 1")
            with contextlib.suppress(sqlite3.OperationalError):
                shown = second.blobopen("receipts", "data", 2, readonly=True).read().decode()
        durable = query_durable_rows(nodes, "SELECT data FROM receipts WHERE id = 2")
        assert durable == [("open",)], "nothing was lost"
    print(f"{shown=} {durable=}")
    return int(shown == "paid")


run_main(main)
