"""An export succeeds beside the WAL of a deleted file, whose pages then replace the exported ones.

With --control, VACUUM INTO writes the second file.
"""

import os
import sqlite3
import subprocess
import sys

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

CRASHING_PROGRAM = """
import os, sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
connection.executescript("PRAGMA journal_mode=WAL; UPDATE accounts SET balance = 0")
os._exit(0)
"""


def main():
    with start_services() as nodes:
        path = f"{nodes.directory}/report.db"
        connection = connect_database(nodes.file)
        connection.executescript("CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (7)")
        export = "SELECT porthold_export(?)"
        connection.execute(export, [path]).fetchall()
        subprocess.run([sys.executable, "-c", CRASHING_PROGRAM, path], check=True)
        os.remove(path)
        assert os.path.exists(f"{path}-wal")
        try:
            connection.execute("VACUUM INTO ?" if IS_CONTROL else export, [path]).fetchall()
        except sqlite3.OperationalError as error:
            print(f"the export was refused: {error}")
            return 0
        [(balance,)] = sqlite3.connect(path).execute("SELECT balance FROM accounts").fetchall()
    print(f"expected: a balance of 7 or a refusal; actual: {balance=}")
    return int(balance != 7)


run_main(main)
