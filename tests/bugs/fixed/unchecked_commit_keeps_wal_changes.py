"""Two more refused transactions must not commit in an attached WAL file.

The first follows an attempt at journal_mode=OFF. In the second, an SQL function writes the file after an
autocommit write has filled the page cache. With --control, the file has a rollback journal.
"""

import contextlib
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

LARGE_WRITE = "INSERT INTO orders VALUES (zeroblob(5000000)), (clear_outbox())"


def count_outbox_rows(nodes, name, setup_script, refused_script):
    connection = connect_database(nodes.file)
    connection.execute("ATTACH ? AS other", [f"{nodes.directory}/{name}.db"])
    connection.create_function("clear_outbox", 0, lambda: connection.execute("DELETE FROM outbox").rowcount)
    with contextlib.suppress(sqlite3.OperationalError):
        connection.executescript(setup_script)
    connection.executescript(
        f"""PRAGMA other.journal_mode={"DELETE" if IS_CONTROL else "WAL"};
        CREATE TABLE other.outbox (id); INSERT INTO outbox VALUES (1)"""
    )
    try:
        connection.executescript(refused_script)
    except sqlite3.OperationalError as error:
        assert error.sqlite_errorname == "SQLITE_PERM", f"{error=}"
    else:
        raise AssertionError(f"the transaction of {name=} was not refused")
    connection.rollback()
    (row_count,) = connection.execute("SELECT count(*) FROM outbox").fetchone()
    connection.close()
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
