"""With no primary, a script ignores an interrupt, and a write waits twice its `busy_timeout` (SQ12, SQ15).

`Session::request_grant` repeats its caller's whole wait until `timeout_ms` has passed since the first
one ended, and checks no interrupt. `--control` keeps the primary, and holds the lock instead.
"""

# trigger: depends on timing
import sqlite3
import threading
import time

import cluster
import sqlite_support

BUSY_TIMEOUT_S = 4
INTERRUPT_DELAY_S = 0.3


def measure_failure(connection, sql):
    start_time = time.monotonic()
    try:
        connection.execute(sql).fetchall()
    except sqlite3.OperationalError as error:
        print(f"{sql}: {error.sqlite_errorname} after {time.monotonic() - start_time:.2f} s")
        return time.monotonic() - start_time
    raise AssertionError(f"{sql=} succeeded")


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        parameters = "node=replica-0&role=primary"
        holder = sqlite_support.connect_database(nodes.file, parameters)
        holder.execute("CREATE TABLE payments (amount)")
        script = sqlite_support.connect_database(nodes.file, parameters)
        parameters += "&timeout_ms=1000"
        plain = sqlite_support.connect_database(nodes.file, parameters, timeout=BUSY_TIMEOUT_S)
        if sqlite_support.IS_CONTROL:
            holder.execute("BEGIN IMMEDIATE")
        else:
            nodes.kill_node("primary")
        threading.Timer(INTERRUPT_DELAY_S, script.interrupt).start()
        script_s = measure_failure(script, "SELECT porthold_execute('INSERT INTO payments VALUES (1)')")
        plain_s = measure_failure(plain, "INSERT INTO payments VALUES (2)")
        return int(script_s > INTERRUPT_DELAY_S + 1 or plain_s > BUSY_TIMEOUT_S + 2)


sqlite_support.run_main(main)
