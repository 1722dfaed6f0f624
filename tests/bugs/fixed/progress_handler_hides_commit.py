"""A progress handler does not make a committed INSERT fail with `SQLITE_INTERRUPT` (SQ10).

The handler enforces a deadline, which passes while the commit waits for a slow log. An application
would repeat the payment after that code. `--control` does not pause the log.
"""

import sqlite3
import threading
import time

import cluster
import sqlite_support


def pause_log(nodes):
    with sqlite_support.pause_nodes(nodes, [] if sqlite_support.IS_CONTROL else nodes.logs):
        time.sleep(1.5)


def main():
    with cluster.Cluster("--replicas", 0).create() as nodes:
        parameters = "node=primary&role=primary&consistency=session"
        connection = sqlite_support.connect_database(nodes.file, parameters)
        connection.execute("CREATE TABLE payments (amount)")
        thread = threading.Thread(target=pause_log, args=(nodes,))
        thread.start()
        time.sleep(0.2)
        deadline = time.monotonic() + 0.5
        connection.set_progress_handler(lambda: time.monotonic() > deadline, 1)
        code = None
        try:
            connection.execute("INSERT INTO payments VALUES (25)")
        except sqlite3.OperationalError as error:
            code = error.sqlite_errorname
        connection.set_progress_handler(None, 1)
        thread.join()
        rows = connection.execute("SELECT * FROM payments").fetchall()
        print(f"{code=} {rows=}")
        return int(bool(rows) and code not in (None, "SQLITE_IOERR_FSYNC"))


sqlite_support.run_main(main)
