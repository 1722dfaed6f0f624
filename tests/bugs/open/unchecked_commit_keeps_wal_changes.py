"""Two more refused transactions commit in their main database, a WAL file.

In the first, the attached database has inherited journal_mode=OFF. In the second, an SQL function writes the
file after an autocommit write has filled the page cache. With --control, the file has a rollback journal.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

LARGE_WRITE = "INSERT INTO orders VALUES (zeroblob(5000000)), (clear_outbox())"


def count_outbox_rows(nodes, name, setup_script, refused_script):
    local = sqlite3.connect(f"{nodes.directory}/{name}.db", uri=True, isolation_level=None)
    uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&allow_attach=1"
    local.execute("ATTACH ? AS bank", [uri])
    local.create_function("clear_outbox", 0, lambda: local.execute("DELETE FROM outbox").rowcount)
    local.executescript(
        f"""{setup_script}; PRAGMA main.journal_mode={"DELETE" if IS_CONTROL else "WAL"};
        CREATE TABLE outbox (id); INSERT INTO outbox VALUES (1)"""
    )
    try:
        local.executescript(refused_script)
    except sqlite3.OperationalError as error:
        assert error.sqlite_errorname == "SQLITE_PERM", f"{error=}"
    else:
        raise AssertionError(f"the transaction of {name=} was not refused")
    local.rollback()
    (row_count,) = local.execute("SELECT count(*) FROM outbox").fetchone()
    local.close()
    return row_count


def main():
    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.execute("CREATE TABLE orders (id)")
        transfer = "BEGIN; INSERT INTO orders VALUES (1); DELETE FROM outbox; COMMIT"
        outbox_counts = [
            count_outbox_rows(nodes, "journal_off", "PRAGMA journal_mode=OFF", transfer),
            count_outbox_rows(nodes, "function", "", LARGE_WRITE),
        ]
        (order_count,) = primary.execute("SELECT count(*) FROM orders").fetchone()
    print(f"expected: order_count=0 outbox_counts=[1, 1]; actual: {order_count=} {outbox_counts=}")
    return int((order_count, outbox_counts) != (0, [1, 1]))


run_main(main)
