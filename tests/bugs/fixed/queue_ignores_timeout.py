"""porthold_execute waits for the timeout_ms of the connection that started the queue, not the caller's.

--control: the caller's connection starts the queue.
"""

# cores: 2
import sqlite3
import threading
import time

from sqlite_support import IS_CONTROL, connect_database, pause_nodes, run_main, start_services

PAUSE_SECONDS = 15


def pay_once(connection):
    return connection.execute(
        "SELECT porthold_execute(?)", ["INSERT INTO ledger VALUES (1)"]
    ).fetchall()


def main():
    with start_services() as nodes:
        batch = connect_database(nodes.file, "role=primary&timeout_ms=600000")
        caller = connect_database(nodes.file, "role=primary&timeout_ms=1000")
        batch.execute("CREATE TABLE ledger (amount)")
        for connection in [caller, batch] if IS_CONTROL else [batch, caller]:
            for _ in range(3):
                pay_once(connection)
        results = []

        def measure_call():
            start = time.monotonic()
            try:
                result = pay_once(caller)
            except sqlite3.Error as error:
                result = error
            results.append((time.monotonic() - start, result))

        thread = threading.Thread(target=measure_call)
        with pause_nodes(nodes, nodes.logs):
            time.sleep(0.1)
            thread.start()
            thread.join(PAUSE_SECONDS)
        thread.join()
    seconds, result = results[0]
    print(
        f"expected: a call with timeout_ms=1000 ends after about 1 s of a {PAUSE_SECONDS} s log outage; "
        f"actual: it ended after {seconds:.1f} s with {result}"
    )
    return int(seconds > 6)


run_main(main)
