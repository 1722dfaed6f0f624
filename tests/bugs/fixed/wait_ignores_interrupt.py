#!/usr/bin/python3
"""sqlite3_interrupt does not end porthold_wait. Exits 1 while the fault exists."""

import contextlib
import sqlite3
import sys
import threading
import time

from sql_support import open_connection, start_cluster

with start_cluster() as directory:
    connection = open_connection(directory)
    threading.Timer(0.2, connection.interrupt).start()
    start = time.time()
    with contextlib.suppress(sqlite3.Error):
        connection.execute("SELECT porthold_wait(999999999999, 4000)").fetchall()
    elapsed = time.time() - start
    connection.close()
    print(f"elapsed={elapsed:.1f}s, expected 0.2s")
    sys.exit(elapsed > 1)
