"""The write that follows a refused transaction over two databases corrupts the attached database.

A cursor is open meanwhile, and the local main database has a rollback journal. The early check misses the
transaction, since its full-text index changes no page before COMMIT. With --control, no cursor is open.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.executescript(
            """CREATE TABLE orders (id); INSERT INTO orders VALUES (1), (2), (3);
            CREATE VIRTUAL TABLE notes USING fts5(text, content='', columnsize=0)"""
        )
        local = sqlite3.connect(f"{nodes.directory}/local.db", uri=True, isolation_level=None)
        local.execute("CREATE TABLE outbox (id)")
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&allow_attach=1"
        local.execute("ATTACH ? AS bank", [uri])
        cursor = local.execute("SELECT id FROM orders")
        if IS_CONTROL:
            cursor.close()
        local.execute("BEGIN EXCLUSIVE")
        text = " ".join(f"term{index}" for index in range(5000))
        local.execute("INSERT INTO notes (rowid, text) VALUES (1, ?)", [text])
        local.execute("INSERT INTO outbox VALUES (1)")
        try:
            local.execute("COMMIT")
        except sqlite3.OperationalError as error:
            assert error.sqlite_errorname == "SQLITE_PERM", f"{error=}"
        else:
            raise AssertionError("the transaction was not refused")
        local.rollback()
        try:
            local.execute("INSERT INTO orders VALUES (4)")
        except sqlite3.OperationalError as error:
            print(f"the next write failed: {error}")
        local.close()
        try:
            (integrity,) = primary.execute("PRAGMA integrity_check").fetchone()
        except sqlite3.DatabaseError as error:
            integrity = error.sqlite_errorname
    print(f"expected: integrity='ok'; actual: {integrity=}")
    return int(integrity != "ok")


run_main(main)
