"""An open with role=primary and timeout_ms=700 waits for the lease of a primary that has closed.

The open must start 1 to 2 s after a log election, so a loaded machine can change the result.

--control: it starts after 2.5 s.
"""

import os
import signal
import sqlite3
import time

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    os.environ["STRESS_DIRECTORY"] = "/dev/shm"
    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.execute("CREATE TABLE accounts (balance)")
        reader = connect_database(nodes.file, "consistency=latest")
        primary.close()
        time.sleep(2.5)
        assert nodes.kill_node(nodes.find_log_leader(), signal.SIGTERM) is not None
        reader.execute("SELECT * FROM accounts").fetchall()
        time.sleep(2.5 if IS_CONTROL else 1.1)
        try:
            connect_database(nodes.file, "role=primary&timeout_ms=700").close()
            result = "opened"
        except sqlite3.Error as error:
            result = str(error)
    print(f"expected: opened; actual: {result}")
    return int(result != "opened")


run_main(main)
