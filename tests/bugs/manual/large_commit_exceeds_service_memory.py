"""One SQLite transaction that overwrites 480 MB takes page and log nodes past their documented memory.

With --control the same rows are overwritten in 48 transactions. With --larger they take 700 MB.
"""

import sys

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

import cluster

ROW_COUNT, ROW_BYTES = 7000 if "--larger" in sys.argv else 4800, 100_000
# 400 MB plus 4% of a disk of 3 GB, and 500 MB plus the index, each with a margin.
LIMITS_MIB = {"page": 650, "log": 650}


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file, "role=primary&timeout_ms=60000")
        connection.execute("CREATE TABLE items (id INTEGER PRIMARY KEY, data)")
        connection.execute(
            "WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT ?) "
            "INSERT INTO items SELECT id, randomblob(?) FROM ids",
            [ROW_COUNT, ROW_BYTES],
        )
        step = 100 if IS_CONTROL else ROW_COUNT
        for first_id in range(0, ROW_COUNT, step):
            connection.execute(
                "UPDATE items SET data = randomblob(?) WHERE id >= ? AND id < ?",
                [ROW_BYTES, first_id, first_id + step],
            )
        (end_lsn,) = connection.execute("SELECT porthold_token()").fetchone()

        def is_durable():
            lsns = [nodes.get_metrics(name).get("durable_lsn", 0) for name in nodes.pages]
            return min(lsns) >= end_lsn

        assert cluster.wait_until(is_durable, 90, 0.2) is not None, f"no flush of {end_lsn=}"
        peaks_mib = {name: nodes.get_memory_mib(name)["VmHWM"] for name in nodes.nodes}
        names = [name for name, mib in peaks_mib.items() if mib > LIMITS_MIB[name.split("-")[0]]]
        print(f"expected: {LIMITS_MIB=}; actual: excess_count={len(names)} {peaks_mib=}")
        return int(bool(names))


run_main(main)
