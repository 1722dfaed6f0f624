"""A finished RETURNING that feeds an FTS5 table is lost if a writable blob closes after it.

With --control, the blob closes before the RETURNING finishes.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file, "role=primary&autocommit_returning=1")
        connection.executescript("""
            CREATE TABLE receipts (id INTEGER PRIMARY KEY, title, image);
            CREATE VIRTUAL TABLE titles USING fts5(title);
            CREATE TRIGGER index_title AFTER INSERT ON receipts
            BEGIN INSERT INTO titles VALUES (new.title); END""")
        cursor = connection.execute(
            "INSERT INTO receipts VALUES (1, 'a', zeroblob(4)), (2, 'b', zeroblob(4)) RETURNING id"
        )
        rows, success_count = [cursor.fetchone()], 0
        with contextlib.suppress(sqlite3.OperationalError):
            with connection.blobopen("receipts", "image", rows[0][0]) as blob:
                blob.write(b"scan")
                if not IS_CONTROL:
                    rows += cursor.fetchall()
            rows += cursor.fetchall()
            # This statement must report a failure of the commit.
            connection.execute("SELECT * FROM receipts").fetchall()
            success_count = len(rows)
        other = connect_database(nodes.file)
        (row_count,) = other.execute("SELECT count(*) FROM receipts").fetchone()
    print(f"expected: a row for each success; actual: {success_count=} {row_count=}")
    return int(row_count < success_count)


run_main(main)
