"""`BEGIN IMMEDIATE` on a cold cache fetches its pages under the write lock, so writers fetch one at a time.

It takes the lock before any statement is known. Each fetch takes 200 ms here, and each of eight writers changes
its own tables. Its first transaction shows its connection that the cache is cold. With --control,
a plain `BEGIN` lets the others load their pages before they take the lock.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import cluster
import sqlite_support

WRITER_COUNT, TRANSACTION_COUNT, FETCH_S = 8, 4, 0.2
BEGIN = "BEGIN" if sqlite_support.IS_CONTROL else "BEGIN IMMEDIATE"


def write_tables(connection, writer_index, indexes):
    for index in indexes:
        connection.execute(BEGIN)
        connection.execute(f"UPDATE account_{writer_index}_{index} SET balance = 1")
        connection.execute("COMMIT")


def main():
    options = ("--replicas", 1, "--fetch-delay", f"{FETCH_S * 1000:.0f}ms", "--set", "prewarm=false", "--set", "readahead=false")
    with cluster.Cluster(*options).create() as nodes, ThreadPoolExecutor(WRITER_COUNT) as pool:
        names = [f"{writer_index}_{index}" for writer_index in range(WRITER_COUNT) for index in range(TRANSACTION_COUNT)]
        tables = "".join(f"CREATE TABLE account_{name} AS SELECT 0 AS balance; CREATE TABLE padding_{name} AS SELECT zeroblob(300000);" for name in names)
        sqlite_support.connect_database(nodes.file, "node=primary&role=primary").executescript(f"PRAGMA page_size = 8192; BEGIN; {tables} COMMIT")
        nodes.kill_node("replica-0")
        nodes.start_node("replica-0", "--cold")
        assert nodes.wait_ready(60) is not None
        connections = [sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary", timeout=60) for _ in range(WRITER_COUNT)]
        for writer_index, connection in enumerate(connections):
            write_tables(connection, writer_index, [0])
        started_at, indexes = time.monotonic(), range(1, TRANSACTION_COUNT)
        list(pool.map(write_tables, connections, range(WRITER_COUNT), [indexes] * WRITER_COUNT))
        duration_s, serial_s = time.monotonic() - started_at, WRITER_COUNT * len(indexes) * FETCH_S
    is_serial = duration_s > 0.9 * serial_s
    print(f"expected: the fetches overlap; actual: {is_serial=} {duration_s=:.1f} {serial_s=:.1f}")
    return int(is_serial)


sqlite_support.run_main(main)
