"""A connection that once got SQLITE_BUSY_SNAPSHOT later takes the write lock before earlier waiters.

--control: it gets no such error.
"""

import sqlite3
import threading
import time

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        holder, *writers = [connect_database(nodes.file, timeout=30) for _ in range(6)]
        holder.execute("CREATE TABLE ledger (writer)")
        if not IS_CONTROL:
            writers[-1].executescript("BEGIN; SELECT * FROM ledger")
            holder.execute("PRAGMA user_version=1")
            try:
                writers[-1].execute("INSERT INTO ledger VALUES (-1)")
            except sqlite3.OperationalError:
                writers[-1].execute("ROLLBACK")
        holder.execute("BEGIN IMMEDIATE")
        threads = [
            threading.Thread(target=writer.execute, args=["INSERT INTO ledger VALUES (?)", [index]])
            for index, writer in enumerate(writers)
        ]
        for thread in threads:
            thread.start()
            time.sleep(0.3)
        holder.execute("COMMIT")
        for thread in threads:
            thread.join()
        order = [writer for (writer,) in holder.execute("SELECT writer FROM ledger ORDER BY rowid")]
    print(f"expected: arrival order [0, 1, 2, 3, 4]; actual: {order}")
    return int(order[0] == 4)


run_main(main)
