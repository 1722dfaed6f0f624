"""After BEGIN EXCLUSIVE and a new trace callback, a refused transaction commits in a WAL file.

With --control, the callback is set before the transaction.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.execute("CREATE TABLE orders (id)")
        local = sqlite3.connect(f"{nodes.directory}/local.db", uri=True, isolation_level=None)
        local.executescript("PRAGMA journal_mode=WAL; CREATE TABLE outbox AS SELECT 1 AS id")
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&allow_attach=1"
        local.execute("ATTACH ? AS bank", [uri])
        if IS_CONTROL:
            local.set_trace_callback(len)
        local.executescript("BEGIN EXCLUSIVE; INSERT INTO orders VALUES (1); DELETE FROM outbox")
        if not IS_CONTROL:
            local.set_trace_callback(len)
        with contextlib.suppress(sqlite3.OperationalError):
            local.commit()
        local.rollback()
        (order_count,) = primary.execute("SELECT count(*) FROM orders").fetchone()
        (outbox_count,) = local.execute("SELECT count(*) FROM outbox").fetchone()
    print(f"expected: order_count=0 outbox_count=1; actual: {order_count=} {outbox_count=}")
    return int((order_count, outbox_count) != (0, 1))


run_main(main)
