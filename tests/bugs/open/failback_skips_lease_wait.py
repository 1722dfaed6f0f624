"""A process takes the primary role back while its older connections retry their writes.

They commit during the 0.8 s in which the replaced process still reads without asking the log.
--control: the older connection writes only after the open with takeover=1 has returned.
"""

import sqlite3
import threading
import time

import support
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

ROUND_COUNT = 10


def run_round(nodes, pooled):
    """Returns the (acknowledged, read) balances of each stale read, and the connection that took over."""
    other = support.start_sqlite_process(
        f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&takeover=1"
    )
    try:
        assert support.execute_in_process(other, "UPDATE account SET balance = balance + 1") == "[]"
        opened, stale_reads, commit_count = [], [], 0
        thread = threading.Thread(
            target=lambda: opened.append(connect_database(nodes.file, "role=primary&takeover=1"))
        )
        thread.start()
        if IS_CONTROL:
            thread.join()
        deadline = time.monotonic() + 20
        while commit_count < 20:
            assert time.monotonic() < deadline, "the takeover did not complete"
            try:
                # A fix may leave the older connection read-only.
                (opened[0] if opened else pooled).execute(
                    "UPDATE account SET balance = balance + 1"
                )
            except sqlite3.Error:
                time.sleep(0.001)
                continue
            commit_count += 1
            acknowledged = pooled.execute("SELECT balance FROM account").fetchall()
            actual = support.execute_in_process(other, "SELECT balance FROM account")
            if actual != str(acknowledged) and not actual.startswith("error"):
                stale_reads.append((acknowledged, actual))
        thread.join()
        return stale_reads, opened[0]
    finally:
        other.kill()


def main():
    with start_services() as nodes:
        pooled = connect_database(nodes.file)
        pooled.executescript("CREATE TABLE account (balance); INSERT INTO account VALUES (0)")
        stale_round_count = 0
        for index in range(ROUND_COUNT):
            stale_reads, connection = run_round(nodes, pooled)
            connection.close()
            stale_round_count += bool(stale_reads)
            print(
                f"round={index} stale_read_count={len(stale_reads)} last (acknowledged, read)={stale_reads[-1:]}"
            )
    print(
        "expected: the replaced primary's reads include every acknowledged commit; "
        f"actual: stale reads in {stale_round_count} of {ROUND_COUNT} rounds"
    )
    return int(stale_round_count > 0)


run_main(main)
