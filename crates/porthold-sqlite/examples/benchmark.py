"""Times point reads and durable commits from Python, through the VFS and on a local file.

Usage: python3 benchmark.py BUILD_DIRECTORY, after `cargo build --release --workspace`.
It needs a Python whose sqlite3 module has `enable_load_extension`.
"""

import random
import sqlite3
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ACCOUNT_COUNT = 200_000
ROUND_COUNT = 3
ROUND_SECONDS = 2
SCHEMA = f"""
    PRAGMA journal_mode = WAL;
    CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, code INTEGER, profile BLOB);
    CREATE TABLE ledger (payer INTEGER, payee INTEGER, amount INTEGER);
    INSERT INTO accounts
    WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT {ACCOUNT_COUNT})
    SELECT id, 1000000000, 7 * id, randomblob(128) FROM ids;
"""
PAYMENT_STATEMENTS = [
    "UPDATE accounts SET balance = balance - 5 WHERE id = ?",
    "UPDATE accounts SET balance = balance + 5 WHERE id = ?",
    "INSERT INTO ledger VALUES (?, ?, 5)",
]
PAYMENT_SCRIPT = ";".join(PAYMENT_STATEMENTS)


def read_account(connection):
    account = random.getrandbits(32) % ACCOUNT_COUNT
    row = connection.execute("SELECT code FROM accounts WHERE id = ?", [account]).fetchone()
    assert row[0] == 7 * account


def draw_payment():
    """Returns the arguments of each statement of PAYMENT_STATEMENTS."""
    payer, payee = random.randrange(ACCOUNT_COUNT), random.randrange(ACCOUNT_COUNT)
    return [payer], [payee], [payer, payee]


def make_payment(connection):
    with connection:
        for statement, arguments in zip(PAYMENT_STATEMENTS, draw_payment()):
            connection.execute(statement, arguments)


def make_queued_payment(connection):
    arguments = sum(draw_payment(), [PAYMENT_SCRIPT])
    connection.execute("SELECT porthold_execute(?, ?, ?, ?, ?)", arguments).fetchone()


def connect(uri):
    connection = sqlite3.connect(uri, uri=True, timeout=60, check_same_thread=False)
    connection.executescript("PRAGMA synchronous = FULL; PRAGMA mmap_size = 1000000000")
    return connection


def check_total(connection):
    total = connection.execute("SELECT sum(balance) FROM accounts").fetchone()[0]
    assert total == ACCOUNT_COUNT * 1_000_000_000


def time_round(operation, connections):
    def repeat_operation(connection):
        count = 0
        while time.monotonic() < started_at + ROUND_SECONDS:
            operation(connection)
            count += 1
        return count

    started_at = time.monotonic()
    with ThreadPoolExecutor(len(connections)) as pool:
        count = sum(pool.map(repeat_operation, connections))
    return round(count / (time.monotonic() - started_at))


def compare_databases(cluster_directory, local_path):
    primary_uri = f"file:bank?vfs=porthold&dir={cluster_directory}&role=primary"
    sqlite3.connect(local_path).executescript(SCHEMA)
    primary = sqlite3.connect(primary_uri, uri=True)
    primary.execute("SELECT porthold_import(?)", [str(local_path)])
    replica_uri = primary_uri.replace("role=primary", "role=replica")
    for name, operations, uri, thread_count in [
        ("point reads", [read_account] * 2, replica_uri, 1),
        ("point reads, latest", [read_account] * 2, f"{replica_uri}&consistency=latest", 1),
        ("payments", [make_payment] * 2, primary_uri, 1),
        ("payments", [make_payment] * 2, primary_uri, 32),
        ("queued payments", [make_queued_payment, make_payment], primary_uri, 32),
        ("queued payments", [make_queued_payment, make_payment], primary_uri, 256),
    ]:
        pools = [[connect(uri) for _ in range(thread_count)] for uri in (uri, f"file:{local_path}")]
        for pool in pools:
            check_total(pool[0])
        rounds = [list(map(time_round, operations, pools)) for _ in range(ROUND_COUNT)]
        porthold_rates, local_rates = zip(*rounds)
        print(f"{name}/s, {thread_count} thread(s): Porthold {porthold_rates}, local {local_rates}")
    check_total(primary)


def main():
    build_directory = Path(sys.argv[1]).resolve()
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(str(build_directory / "libporthold_sqlite"))
    with tempfile.TemporaryDirectory() as directory:
        cluster_directory = Path(directory) / "cluster"
        porthold, location = build_directory / "porthold", ["--dir", cluster_directory]
        up = [porthold, "up", *location, "--replicas", "0", "--no-primary", "--detach"]
        subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
        try:
            compare_databases(cluster_directory, Path(directory) / "local.db")
        finally:
            subprocess.run([porthold, "down", *location], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
