"""After a new trace callback, a database must not keep its snapshot past a transaction's end.

An attached one did, so that use is refused. The same calls are safe on a main database.
With --control, the callback is set before the transaction.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

TRANSACTION_ENDS = [
    "INSERT OR ROLLBACK INTO places VALUES (1, 1, 2), (1, 1, 2)",
    "PRAGMA locking_mode=EXCLUSIVE; COMMIT",
]


def main():
    old_count = 0
    with start_services() as nodes:
        writer = connect_database(nodes.file)
        writer.execute("CREATE TABLE accounts AS SELECT 100 AS balance")
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}"
        local = sqlite3.connect(":memory:", uri=True)
        for attached_uri in [uri, f"{uri}&allow_attach=1"]:
            with contextlib.suppress(sqlite3.OperationalError):
                local.execute("ATTACH ? AS bank", [attached_uri])
                raise AssertionError(f"{attached_uri=} was not refused")
        for version, end in enumerate(TRANSACTION_ENDS, 1):
            reader = connect_database(nodes.file, "role=replica")
            reader.execute("ATTACH ':memory:' AS local")
            reader.execute("CREATE VIRTUAL TABLE local.places USING rtree(id, low, high)")
            if IS_CONTROL:
                reader.set_trace_callback(len)
            reader.executescript("BEGIN; SELECT * FROM accounts")
            if not IS_CONTROL:
                reader.set_trace_callback(len)
            for sql in end.split(";"):
                with contextlib.suppress(sqlite3.IntegrityError, sqlite3.OperationalError):
                    reader.execute(sql)
            assert not reader.in_transaction
            writer.execute(f"PRAGMA user_version={version}")
            old_count += reader.execute("PRAGMA user_version").fetchone() != (version,)
    print(f"expected: the new version; actual: {old_count=}")
    return int(old_count > 0)


run_main(main)
