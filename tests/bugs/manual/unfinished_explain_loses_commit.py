"""An autocommit write must be durable when it succeeds, whatever cursor is unfinished.

With --control, the cursor's rows are fetched before the write.
"""

import contextlib
import os
import signal
import sqlite3
import subprocess
import sys

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

CASES = {
    "explain": "EXPLAIN QUERY PLAN DELETE FROM payments WHERE name = ''",
    "function": "PRAGMA journal_mode=WAL",
    "trace": "PRAGMA journal_mode=WAL",
}


def run_writer(cluster_file, name):
    """Prints `name` if its insert succeeds, and then crashes."""
    connection = connect_database(cluster_file, "role=primary&takeover=1")

    def insert_payment():
        connection.execute("INSERT INTO payments VALUES (?)", [name])

    connection.create_function("insert_payment", 0, insert_payment)
    connection.execute("SELECT * FROM payments").fetchall()
    if name == "trace":
        connection.set_trace_callback(len)
    cursor = connection.execute(CASES[name])
    if IS_CONTROL:
        cursor.fetchall()
    with contextlib.suppress(sqlite3.OperationalError):
        if name == "function":
            connection.execute("SELECT insert_payment()").fetchall()
        else:
            insert_payment()
        connection.commit()
        print(name, flush=True)
    os.kill(os.getpid(), signal.SIGKILL)


def main():
    if "--writer" in sys.argv:
        run_writer(*sys.argv[-2:])
    with start_services() as nodes:
        reader = connect_database(nodes.file, "role=primary&consistency=latest")
        reader.execute("CREATE TABLE payments (name)")
        acknowledged = set()
        for name in CASES:
            command = [sys.executable, *sys.argv, "--writer", nodes.file, name]
            writer = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
            assert writer.returncode == -signal.SIGKILL, f"returncode={writer.returncode}"
            acknowledged.update(writer.stdout.split())
        assert not IS_CONTROL or acknowledged == set(CASES), f"{acknowledged=}"
        lost = sorted(acknowledged - {name for (name,) in reader.execute("SELECT * FROM payments")})
    print(f"expected: every acknowledged row; actual: {lost=}")
    return int(bool(lost))


run_main(main)
