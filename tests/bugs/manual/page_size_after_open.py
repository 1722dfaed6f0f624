#!/usr/bin/python3
"""PRAGMA page_size returns the default when it is a connection's first statement. Exits 1 while the fault exists."""

import sys

from sql_support import open_connection, start_cluster

with start_cluster() as directory:
    writer = open_connection(directory)
    writer.executescript("PRAGMA page_size=16384; CREATE TABLE t(a)")
    reader = open_connection(directory, "replica")
    page_size = reader.execute("PRAGMA page_size").fetchone()[0]
    reader.close()
    writer.close()
    print(f"page_size={page_size}, expected 16384")
    sys.exit(page_size != 16384)
