"""After a 7 s stall of the log, a stalled SQLite primary is replaced by an open without takeover=1.

--control: the log stalls for 2 s.
"""

import signal
import sqlite3
import time

import support
from sqlite_support import IS_CONTROL, connect_database, pause_nodes, run_main, start_services

ROUND_COUNT = 6


def run_round(nodes):
    """Returns whether the second open was accepted, and the result of the first primary's next write."""
    primary = support.start_sqlite_process(
        f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&takeover=1"
    )
    try:
        assert (
            support.execute_in_process(primary, "CREATE TABLE IF NOT EXISTS ledger (amount)")
            == "[]"
        )
        time.sleep(1)
        with pause_nodes(nodes, nodes.logs):
            time.sleep(2 if IS_CONTROL else 7)
            primary.send_signal(signal.SIGSTOP)
        assert nodes.wait_ready(30) is not None
        time.sleep(1.5)
        try:
            connect_database(nodes.file).close()
            is_accepted = True
        except sqlite3.Error as error:
            assert "already has a primary" in str(error), f"error={error}"
            is_accepted = False
        primary.send_signal(signal.SIGCONT)
        time.sleep(1)
        return is_accepted, support.execute_in_process(primary, "INSERT INTO ledger VALUES (1)")
    finally:
        primary.kill()


def main():
    with start_services() as nodes:
        results = [run_round(nodes) for _ in range(ROUND_COUNT)]
    print(*results, sep="\n")
    accepted_count = sum(is_accepted for is_accepted, _ in results)
    print(
        f"expected: role=primary is refused while the primary is stalled; actual: accepted in {accepted_count} of {ROUND_COUNT} rounds"
    )
    return int(accepted_count > 0)


run_main(main)
