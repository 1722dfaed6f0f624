"""One SQLite transaction that overwrites 520 MB takes page nodes past 400 MB plus 4% of their disk.

With --control the same rows are written in 52 transactions.
"""

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

from pages_support import MIB, wait_until_durable

ROW_COUNT, ROW_BYTES = 5200, 100_000
# The documented disk is three times the data. The record alone exceeds this limit.
LIMIT_MIB = (400_000_000 + 3 * ROW_COUNT * ROW_BYTES // 25) // MIB


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file, "role=primary&timeout_ms=120000")
        connection.execute("CREATE TABLE items (data)")
        connection.execute(
            "WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT ?) "
            "INSERT INTO items SELECT zeroblob(?) FROM ids",
            [ROW_COUNT, ROW_BYTES],
        )
        step = 100 if IS_CONTROL else ROW_COUNT
        for offset in range(0, ROW_COUNT, step):
            connection.execute(
                "UPDATE items SET data = randomblob(?) WHERE rowid > ? AND rowid <= ?",
                [ROW_BYTES, offset, offset + step],
            )
        (end_lsn,) = connection.execute("SELECT porthold_token()").fetchone()
        assert wait_until_durable(nodes, nodes.pages, end_lsn, 120), f"no flush of {end_lsn=}"
        peak_mib = max(nodes.get_memory_mib(name)["VmHWM"] for name in nodes.pages)
        exceeds_limit = peak_mib > LIMIT_MIB
        print(f"expected: {LIMIT_MIB=}; actual: {exceeds_limit=} {peak_mib=}")
        return int(exceeds_limit)


run_main(main)
