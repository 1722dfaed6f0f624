"""With a local database attached, an INSERT fails if it opens a blob and writes from inside.

An SQL function does here what sqlite-vec does for each row. With --control, nothing is attached.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

SCHEMA = """
    CREATE TABLE items (id);
    CREATE TABLE offsets (id);
    CREATE TABLE chunks AS SELECT zeroblob(4) AS data
"""


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file)
        connection.executescript(SCHEMA)
        if not IS_CONTROL:
            connection.execute("ATTACH ':memory:' AS scratch")

        def store_vector():
            with connection.blobopen("chunks", "data", 1) as blob:
                blob.write(b"1234")
                return connection.execute("INSERT INTO offsets VALUES (0)").lastrowid

        connection.create_function("store_vector", 0, store_vector)
        try:
            connection.execute("INSERT INTO items VALUES (store_vector())")
            error = None
        except sqlite3.OperationalError:
            (error,) = connection.execute("SELECT substr(porthold_last_error(), 1, 60)").fetchone()
        (row_count,) = connect_database(nodes.file).execute("SELECT count(*) FROM items").fetchone()
    print(f"expected: 1 row; actual: {row_count=} {error=}")
    return int(row_count != 1)


run_main(main)
