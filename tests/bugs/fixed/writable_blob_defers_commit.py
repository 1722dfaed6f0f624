"""With autocommit_returning=1, a plain write behind an open writable blob succeeds with no commit.

With --control, the blob is closed first.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file, "role=primary&autocommit_returning=1")
        connection.executescript("""
            CREATE TABLE receipts (image); INSERT INTO receipts VALUES (zeroblob(4));
            CREATE TABLE payments (id UNIQUE)""")
        blob = connection.blobopen("receipts", "image", 1)
        if IS_CONTROL:
            blob.close()
        success_count = 0
        with contextlib.suppress(sqlite3.OperationalError):
            success_count = connection.execute("INSERT INTO payments VALUES (1)").rowcount
        assert not connection.in_transaction
        # A later rollback loses the payment, as a crash or a failed commit would.
        with contextlib.suppress(sqlite3.OperationalError):
            connection.execute("BEGIN")
            connection.execute("ROLLBACK")
        blob.close()
        (row_count,) = connection.execute("SELECT count(*) FROM payments").fetchone()
    print(f"expected: a row for each success; actual: {success_count=} {row_count=}")
    return int(row_count != success_count)


run_main(main)
