"""SQLite's prefetches had the priority of reads, so on a saturated page service a point query waited behind them.

--control: no range query runs.
"""

# cores: 4
import statistics
import threading
import time

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

ROW_COUNT = 8000
GROUP_COUNT = 8
MAX_MEDIAN_SECONDS = 0.15
SCHEMA = f"""
    CREATE TABLE orders (id INTEGER PRIMARY KEY, shop, note);
    CREATE INDEX orders_shop ON orders (shop);
    WITH RECURSIVE series(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM series LIMIT {ROW_COUNT})
    INSERT INTO orders SELECT i * 4999 % {ROW_COUNT}, i * {GROUP_COUNT} / {ROW_COUNT}, zeroblob(3000) FROM series"""


def run_range_queries(cluster_file, shop):
    connection = connect_database(cluster_file, "role=replica&timeout_ms=60000")
    while True:
        connection.execute("SELECT sum(length(note)) FROM orders WHERE shop = ?", [shop]).fetchall()


def main():
    with start_services("--fetch-rate-limit", 500) as nodes:
        writer = connect_database(nodes.file, "role=primary&timeout_ms=60000")
        writer.executescript(SCHEMA)
        writer.close()
        reader = connect_database(nodes.file, "cache_size=1MiB&timeout_ms=60000")
        for shop in range(0 if IS_CONTROL else GROUP_COUNT):
            threading.Thread(target=run_range_queries, args=(nodes.file, shop), daemon=True).start()
        time.sleep(3)
        latencies = []
        for row_id in range(0, ROW_COUNT, ROW_COUNT // 7):
            start = time.monotonic()
            reader.execute("SELECT note FROM orders WHERE id = ?", [row_id]).fetchall()
            latencies.append(time.monotonic() - start)
    median = statistics.median(latencies)
    is_delayed = median > MAX_MEDIAN_SECONDS
    print(f"expected: median<={MAX_MEDIAN_SECONDS}; actual: {median=:.3f} {is_delayed=}")
    return int(is_delayed)


run_main(main)
