"""After a rollback over two databases while the page service is paused, the next rollback keeps its changes.

A cursor is open meanwhile, and the header has been evicted. With --control, the page service is not paused.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, pause_nodes, run_main, start_services


def main():
    with start_services() as nodes:
        primary = connect_database(nodes.file, "role=primary&cache_size=1MiB&timeout_ms=3000")
        primary.executescript(
            """CREATE TABLE files (id INTEGER PRIMARY KEY, version, content);
            CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance);
            INSERT INTO accounts VALUES (1, 100), (2, 100);
            WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 8000)
            INSERT INTO files SELECT id, 0, zeroblob(3000) FROM ids"""
        )
        primary.execute("ATTACH ? AS local", [f"{nodes.directory}/local.db"])
        primary.execute("CREATE TABLE local.outbox (id)")
        cursor = primary.execute("SELECT id FROM files")
        primary.execute("BEGIN")
        # Overflows SQLite's page cache, so that the rollback syncs.
        primary.execute("UPDATE files SET version = 1 WHERE id <= 1000")
        primary.execute("INSERT INTO outbox VALUES (1)")
        # Point reads evict the header from the process's cache.
        for index in range(3000):
            file_id = 1001 + index * 997 % 6999
            primary.execute("SELECT version FROM files WHERE id = ?", [file_id]).fetchall()
        page_nodes = [name for name in nodes.nodes if name not in nodes.logs]
        with pause_nodes(nodes, [] if IS_CONTROL else page_nodes):
            primary.execute("ROLLBACK")
        # The documentation allows failures until the cursor is closed.
        with contextlib.suppress(sqlite3.OperationalError):
            primary.execute("BEGIN")
            primary.execute("UPDATE accounts SET balance = 0")
        primary.rollback()
        cursor.close()
        primary.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        reader = connect_database(nodes.file, "role=replica")
        (total,) = reader.execute("SELECT sum(balance) FROM accounts").fetchone()
    print(f"expected: total=201; actual: {total=}")
    return int(total != 201)


run_main(main)
