"""With no fault, `node=replica-0&role=primary&mode=ro` misses a commit that another process has had acknowledged.

--control: the reader's URI has no `mode=ro`.
"""

import support
from cluster import Cluster
from sqlite_support import IS_CONTROL, connect_database, run_main

COMMIT_COUNT = 300


def main() -> int:
    with Cluster("--replicas", 1).create() as nodes:
        writer = support.start_sqlite_process(f"file:bank?vfs=porthold&cluster={nodes.file}&node=primary&role=primary")
        for sql in ["CREATE TABLE accounts (balance)", "INSERT INTO accounts VALUES (0)"]:
            assert support.execute_in_process(writer, sql) == "[]"
        reader = connect_database(nodes.file, "node=replica-0&role=primary" + ("" if IS_CONTROL else "&mode=ro"))
        stale_count = 0
        for balance in range(1, COMMIT_COUNT + 1):
            assert support.execute_in_process(writer, f"UPDATE accounts SET balance = {balance}") == "[]"
            stale_count += reader.execute("SELECT balance FROM accounts").fetchall() != [(balance,)]
    print(f"expected: stale_count=0 of {COMMIT_COUNT}; actual: {stale_count=}")
    return int(stale_count > 0)


run_main(main)
