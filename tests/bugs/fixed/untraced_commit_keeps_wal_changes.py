"""After BEGIN EXCLUSIVE and a new trace callback, a refused transaction must not commit in a WAL file.

With --control, the callback is set before the transaction.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.execute("CREATE TABLE orders (id)")
        connection = connect_database(nodes.file)
        connection.execute("ATTACH ? AS local", [f"{nodes.directory}/local.db"])
        connection.executescript("PRAGMA local.journal_mode=WAL; CREATE TABLE local.outbox AS SELECT 1 AS id")
        if IS_CONTROL:
            connection.set_trace_callback(len)
        connection.executescript("BEGIN EXCLUSIVE; INSERT INTO orders VALUES (1); DELETE FROM outbox")
        if not IS_CONTROL:
            connection.set_trace_callback(len)
        with contextlib.suppress(sqlite3.OperationalError):
            connection.commit()
        connection.rollback()
        (order_count,) = primary.execute("SELECT count(*) FROM orders").fetchone()
        (outbox_count,) = connection.execute("SELECT count(*) FROM outbox").fetchone()
    print(f"expected: order_count=0 outbox_count=1; actual: {order_count=} {outbox_count=}")
    return int((order_count, outbox_count) != (0, 1))


run_main(main)
