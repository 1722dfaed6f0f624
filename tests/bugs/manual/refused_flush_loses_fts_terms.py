"""A RETURNING commits rows that its full-text index lacks, after a write to a temporary table.

That write makes the index flush, which is refused. With --control, it precedes the RETURNING.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

SCHEMA = """
    CREATE TABLE orders (id);
    CREATE VIRTUAL TABLE notes USING fts5(text);
    CREATE TRIGGER add_note AFTER INSERT ON orders BEGIN INSERT INTO notes VALUES ('paid'); END;
    CREATE TEMP TABLE ids (id UNIQUE)
"""
TEMPORARY_WRITE = "INSERT INTO ids VALUES (1), (2)"


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file, "role=primary&autocommit_returning=1")
        connection.executescript(SCHEMA)
        if IS_CONTROL:
            connection.execute(TEMPORARY_WRITE)
        cursor = connection.execute("INSERT INTO orders VALUES (1), (2) RETURNING id")
        if not IS_CONTROL:
            with contextlib.suppress(sqlite3.OperationalError):
                connection.execute(TEMPORARY_WRITE)
        assert cursor.fetchall() == [(1,), (2,)]
        other = connect_database(nodes.file)
        (row_count,) = other.execute("SELECT count(*) FROM notes").fetchone()
        (match_count,) = other.execute("SELECT count(*) FROM notes('paid')").fetchone()
    print(f"expected: 2 rows and 2 matches; actual: {row_count=} {match_count=}")
    return int((row_count, match_count) != (2, 2))


run_main(main)
