"""With autocommit_returning=1, an INSERT that feeds an FTS5 table is lost as its cursor closes.

With --control, the trigger writes an ordinary table.
"""

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file, "role=primary&autocommit_returning=1")
        search_table = "TABLE search" if IS_CONTROL else "VIRTUAL TABLE search USING fts5"
        connection.executescript(f"""
            CREATE TABLE payments (id INTEGER PRIMARY KEY, memo);
            CREATE {search_table} (memo);
            CREATE TRIGGER index_memo AFTER INSERT ON payments
            BEGIN INSERT INTO search (rowid, memo) VALUES (new.id, new.memo); END""")
        cursor = connection.execute("INSERT INTO payments (memo) VALUES ('a'), ('b') RETURNING id")
        assert cursor.fetchone() == (1,)
        cursor.close()
        reader = connect_database(nodes.file, "role=replica")
        (row_count,) = reader.execute("SELECT count(*) FROM payments").fetchone()
    print(f"expected: row_count=2; actual: {row_count=}")
    return int(row_count != 2)


run_main(main)
