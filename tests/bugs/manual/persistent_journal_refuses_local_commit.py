"""A transaction that changes only a local file is refused, as if it had changed the attached database too.

That database has journal_mode=TRUNCATE, and a cursor that has been open since before its last write.
With --control, it has journal_mode=DELETE.
"""

import sqlite3

from sqlite_support import IS_CONTROL, run_main, start_services


def main():
    with start_services() as nodes:
        local = sqlite3.connect(f"{nodes.directory}/local.db", uri=True, isolation_level=None)
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&allow_attach=1"
        local.execute("ATTACH ? AS bank", [uri])
        local.executescript(
            f"""PRAGMA main.journal_mode=WAL;
            PRAGMA bank.journal_mode={"DELETE" if IS_CONTROL else "TRUNCATE"};
            CREATE TABLE outbox (id);
            CREATE TABLE bank.orders (id); INSERT INTO orders VALUES (1), (2), (3)"""
        )
        cursor = local.execute("SELECT id FROM orders")
        local.execute("INSERT INTO orders VALUES (4)")
        local.execute("BEGIN IMMEDIATE")
        local.execute("INSERT INTO outbox VALUES (1)")
        try:
            local.execute("COMMIT")
            result = "SQLITE_OK"
        except sqlite3.OperationalError as error:
            result = error.sqlite_errorname
        cursor.close()
    print(f"expected: result='SQLITE_OK'; actual: {result=}")
    return int(result != "SQLITE_OK")


run_main(main)
