"""On Python 3.12 or later, a failed COMMIT deadlocks the whole process if another thread uses the same connection.

`has_autocommit_off` waits for the GIL while it holds the connection's mutex. The `sqlite3` module holds the GIL while it
waits for that mutex, in `sqlite3_bind_*` and `sqlite3_column_*`. The program has no callback. Its writer is the only
thread that begins or ends transactions. The fault is a restart of the primary. `--control` leaves it out.
"""

import subprocess

import cluster
import sqlite_support

PROGRAM = """
import contextlib, faulthandler, os, sqlite3, sys, threading
import sqlite_support, support
support.load_extension()
options = {"autocommit": False} if sys.argv[2] == "autocommit=False" else {}
connection = sqlite_support.connect_database(sys.argv[1], "node=replica-0&role=primary", **options)

def read_events(sql):
    while True:
        with contextlib.suppress(sqlite3.Error, SystemError):
            connection.execute(sql).fetchall()

if not options:
    connection.execute("BEGIN")
connection.execute("INSERT INTO events VALUES (1)")
for index in range(2):
    threading.Thread(target=read_events, args=[f"SELECT amount, {index} FROM events"], daemon=True).start()
print("ready", flush=True)
input()
faulthandler.dump_traceback_later(15, exit=True)
try:
    connection.commit()
    print("committed", flush=True)
except (sqlite3.Error, SystemError) as error:
    print(error, flush=True)
os._exit(0)
"""


def main():
    deadlock_count = 0
    with cluster.Cluster("--replicas", 1).create() as nodes:
        sqlite_support.connect_database(nodes.file, "node=primary&role=primary").execute(
            "CREATE TABLE events AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1000) SELECT i AS amount FROM n"
        )
        for mode in ("autocommit=False", "isolation_level=None") * 4:
            command = ["/opt/porthold-python-3.13/bin/python", "-c", PROGRAM, nodes.file, mode]
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            assert process.stdout.readline() == "ready\n"
            if not sqlite_support.IS_CONTROL:
                nodes.kill_node("primary")
                nodes.start_node("primary")
                assert cluster.wait_until(nodes.find_primary, 30) is not None
            output, _ = process.communicate("\n", timeout=60)
            print(f"{mode=} last_line={output.splitlines()[-1]!r}")
            deadlock_count += "Timeout (0:00:15)" in output
            if deadlock_count == 2:
                break
    print(f"expected deadlock_count=0; actual {deadlock_count=}")
    return int(deadlock_count > 0)


sqlite_support.run_main(main)
