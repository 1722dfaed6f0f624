"""`sqlite_dbpage` returns the header's counters of a commit that is then lost.

Debian's SQLite lacks the table, so the script compiles the one in Cargo's registry, and runs on that.

--control: the counters are read with `PRAGMA page_count`.
"""

import glob
import os
import sqlite3
import subprocess
import tempfile

from cluster import Cluster
from lost_commit_support import (
    connect_writers,
    lose_commit,
    query_durable_rows,
    restart_with_sqlite,
    try_execute,
)
from sqlite_support import IS_CONTROL, run_main

SCHEMA = "CREATE TABLE receipts (data)"
SELECT_HEADER = "SELECT hex(substr(data, 1, 100)) FROM sqlite_dbpage WHERE pgno = 1"
SELECT_COUNTERS = "PRAGMA page_count" if IS_CONTROL else SELECT_HEADER


def build_sqlite() -> str:
    cargo_home = os.environ.get("CARGO_HOME", os.path.expanduser("~/.cargo"))
    source = max(glob.glob(f"{cargo_home}/registry/src/*/libsqlite3-sys-*/sqlite3/sqlite3.c"))
    directory = tempfile.mkdtemp()
    options = ["-shared", "-fPIC", "-DSQLITE_ENABLE_DBPAGE_VTAB"]
    subprocess.run(["cc", source, *options, "-o", f"{directory}/libsqlite3.so.0"], check=True)
    return directory


def shows_lost_counters(receipt_bytes: int) -> bool:
    with Cluster("--replicas", 1).create() as nodes:
        first, second = connect_writers(nodes, SCHEMA)
        with lose_commit(nodes, first, f"INSERT INTO receipts VALUES (zeroblob({receipt_bytes}))"):
            result = try_execute(second, "BEGIN IMMEDIATE") or try_execute(second, SELECT_COUNTERS)
        assert query_durable_rows(nodes, "SELECT * FROM receipts") == [], "nothing was lost"
        durable = query_durable_rows(nodes, SELECT_COUNTERS)
    print(f"{receipt_bytes=} {result=} {durable=}")
    return result != durable and not str(result).startswith("SQLITE_IOERR")


if ("ENABLE_DBPAGE_VTAB",) not in sqlite3.connect(":memory:").execute("PRAGMA compile_options"):
    restart_with_sqlite(build_sqlite())
# The small commit changes only the change counter, and the large one the page count too.
run_main(lambda: int(any([shows_lost_counters(size) for size in (10, 100_000)])))
