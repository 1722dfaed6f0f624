"""After a new trace callback, an attached database keeps its snapshot past a transaction's end.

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
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&allow_attach=1"
        for version, end in enumerate(TRANSACTION_ENDS, 1):
            reader = sqlite3.connect(":memory:", uri=True, isolation_level=None)
            reader.execute("CREATE VIRTUAL TABLE places USING rtree(id, low, high)")
            reader.execute("ATTACH ? AS bank", [uri])
            if IS_CONTROL:
                reader.set_trace_callback(len)
            reader.executescript("BEGIN; SELECT * FROM accounts")
            if not IS_CONTROL:
                reader.set_trace_callback(len)
            with contextlib.suppress(sqlite3.IntegrityError):
                for sql in end.split(";"):
                    reader.execute(sql)
            assert not reader.in_transaction
            writer.execute(f"PRAGMA user_version={version}")
            with contextlib.suppress(sqlite3.OperationalError):
                old_count += reader.execute("PRAGMA bank.user_version").fetchone() != (version,)
    print(f"expected: the new version or an error; actual: {old_count=}")
    return int(old_count > 0)


run_main(main)
