"""A cluster that holds `production/bank` must refuse the name `staging/bank`.

With --control, the names differ after the last slash.
"""

import contextlib
import sqlite3

import support
from sqlite_support import IS_CONTROL, run_main, start_services


def main():
    separator = "-" if IS_CONTROL else "/"
    with start_services() as nodes:
        suffix = f"{separator}bank?vfs=porthold&cluster={nodes.file}&role=primary"
        try:
            connection = sqlite3.connect(f"file:production{suffix}", uri=True)
        except sqlite3.Error as error:
            assert "name" in str(error) and not IS_CONTROL, f"{error=}"
            print(f"expected: a refusal; actual: {error}")
            return 0
        with contextlib.closing(connection):
            connection.execute("CREATE TABLE accounts AS SELECT 100 AS balance")
        staging = support.start_sqlite_process(f"file:staging{suffix}")
        support.execute_in_process(staging, "DELETE FROM accounts")
        connection = sqlite3.connect(f"file:production{suffix}&takeover=1", uri=True)
        rows = connection.execute("SELECT balance FROM accounts").fetchall()
    print(f"expected: a refusal, and the balance of 100; actual: {rows=}")
    return int(rows != [(100,)])


run_main(main)
