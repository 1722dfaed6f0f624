"""A trace callback that is set inside a transaction must not let a later one read an old header.

With --control, the callback is set before the transaction.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        writer, reader = connect_database(nodes.file), connect_database(nodes.file)
        writer.execute("CREATE TABLE accounts AS SELECT 100 AS balance")
        reader.execute("CREATE VIRTUAL TABLE temp.places USING rtree(id, low, high)")
        if IS_CONTROL:
            reader.set_trace_callback(len)
        reader.executescript("BEGIN; SELECT * FROM accounts")
        if not IS_CONTROL:
            reader.set_trace_callback(len)
        with contextlib.suppress(sqlite3.IntegrityError):
            reader.execute("INSERT OR ROLLBACK INTO places VALUES (1, 1, 2), (1, 1, 2)")
        assert not reader.in_transaction
        writer.execute("PRAGMA user_version=1")
        user_version = None
        with contextlib.suppress(sqlite3.OperationalError):
            (user_version,) = reader.execute("PRAGMA user_version").fetchone()
    print(f"expected: 1 or an error; actual: {user_version=}")
    return int(user_version == 0)


run_main(main)
