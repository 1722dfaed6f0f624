"""sqlite3_interrupt does not end porthold_wait. Exits 1 while the fault exists."""

# cores: 4
import contextlib
import sqlite3
import sys
import threading
import time

from sqlite_support import connect_database, start_services
from support import load_extension

load_extension()
with start_services() as nodes:
    connection = connect_database(nodes.file)
    threading.Timer(0.2, connection.interrupt).start()
    start = time.time()
    with contextlib.suppress(sqlite3.Error):
        connection.execute("SELECT porthold_wait(999999999999, 4000)").fetchall()
    elapsed = time.time() - start
    connection.close()
    print(f"elapsed={elapsed:.1f}s, expected 0.2s")
    sys.exit(elapsed > 1)
