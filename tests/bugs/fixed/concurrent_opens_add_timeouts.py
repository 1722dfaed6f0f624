"""During a log outage, concurrent opens time out one after another, so the last waits N times timeout_ms.

--control: one thread opens.
"""

import sqlite3
import threading
import time

from sqlite_support import IS_CONTROL, connect_database, pause_nodes, run_main, start_services

THREAD_COUNT = 1 if IS_CONTROL else 20


def main():
    durations = []

    def measure_open():
        start = time.monotonic()
        try:
            connect_database(nodes.file, "role=replica&timeout_ms=1000")
        except sqlite3.Error:
            durations.append(time.monotonic() - start)

    with start_services() as nodes, pause_nodes(nodes, nodes.logs):
        time.sleep(0.2)
        threads = [threading.Thread(target=measure_open) for _ in range(THREAD_COUNT)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    assert len(durations) == THREAD_COUNT
    print(
        f"expected: each of {THREAD_COUNT} opens with timeout_ms=1000 fails after about 1 s; "
        f"actual: {min(durations):.1f} to {max(durations):.1f} s"
    )
    return int(max(durations) > 6)


run_main(main)
