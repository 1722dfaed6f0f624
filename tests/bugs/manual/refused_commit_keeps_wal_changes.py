"""A refused transaction commits in its main database, a WAL file, and so loses the row that it moves.

The Porthold database is attached with allow_attach=1. With --control, the file has a rollback journal.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.execute("CREATE TABLE orders (id)")
        local = sqlite3.connect(f"{nodes.directory}/local.db", uri=True, isolation_level=None)
        local.executescript(f"PRAGMA journal_mode={'DELETE' if IS_CONTROL else 'WAL'}")
        local.executescript("CREATE TABLE outbox (id); INSERT INTO outbox VALUES (1)")
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&allow_attach=1"
        local.execute("ATTACH ? AS bank", [uri])
        try:
            local.executescript(
                "BEGIN; INSERT INTO orders SELECT id FROM outbox; DELETE FROM outbox; COMMIT"
            )
        except sqlite3.OperationalError as error:
            assert error.sqlite_errorname == "SQLITE_PERM", f"{error=}"
        else:
            raise AssertionError("the transaction was not refused")
        local.rollback()
        (order_count,) = primary.execute("SELECT count(*) FROM orders").fetchone()
        (outbox_count,) = local.execute("SELECT count(*) FROM outbox").fetchone()
    print(f"expected: order_count=0 outbox_count=1; actual: {order_count=} {outbox_count=}")
    return int((order_count, outbox_count) != (0, 1))


run_main(main)
