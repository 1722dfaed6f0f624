"""A read error that `sqlite3_table_column_metadata` ignores must not let half of a transaction commit.

With --control, the page nodes are not paused.
"""

import _sqlite3
import contextlib
import ctypes

from sqlite_support import IS_CONTROL, connect_database, pause_nodes, run_main, start_services

OPEN_READWRITE_URI = 0x42


def main():
    with start_services() as nodes:
        with contextlib.closing(connect_database(nodes.file)) as connection:
            # The schema is in the first block, which every open reads, and the statistics are not.
            connection.executescript("""
                CREATE TABLE accounts AS SELECT 100 AS balance;
                CREATE TABLE filler AS SELECT zeroblob(1000000);
                ANALYZE""")
        # This one starts an empty cache, with the default timeout.
        reader = connect_database(nodes.file)
        host, handle = ctypes.CDLL(getattr(_sqlite3, "__file__", None)), ctypes.c_void_p()
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&timeout_ms=3000".encode()
        assert host.sqlite3_open_v2(uri, ctypes.byref(handle), OPEN_READWRITE_URI, None) == 0

        def execute_sql(sql):
            return host.sqlite3_exec(handle, sql, None, None, None)

        assert execute_sql(b"BEGIN") == 0
        with pause_nodes(nodes, [] if IS_CONTROL else nodes.pages):
            code = host.sqlite3_table_column_metadata(handle, None, b"accounts", *[None] * 6)
        code = code or execute_sql(b"UPDATE accounts SET balance = balance - 30")
        execute_sql(b"ROLLBACK")
        (balance,) = reader.execute("SELECT balance FROM accounts").fetchone()
    print(f"expected: balance=100 after the rollback; actual: {balance=} {code=}")
    return int(balance != 100)


run_main(main)
