"""Times the example's ORM calls from many processes, on Porthold and on a local file.

Usage: python3 python/benchmark.py target/release/porthold, with the wheel and Django installed.
"""

import argparse
import multiprocessing
import random
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import Any

import django
from django.conf import settings
from django.core.management import call_command
from django.db import connections

ACCOUNT_COUNT = 200_000
INITIAL_BALANCE = 1_000_000_000
LOCK_TIMEOUT_SECONDS = 60
LOCAL_PRAGMAS = "PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; PRAGMA mmap_size=1000000000"

start_barrier: Barrier


def set_up_django(database: dict[str, Any], barrier: Barrier) -> None:
    """Runs first in each process. The models can be imported only afterwards."""
    global start_barrier
    start_barrier = barrier
    sys.path.append(str(Path(__file__).with_name("example")))
    settings.configure(
        DATABASES={"default": database},
        INSTALLED_APPS=["bank"],
        DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    )
    django.setup()


def create_accounts() -> None:
    from bank.models import Account

    call_command("migrate", verbosity=0)
    ids = range(1, ACCOUNT_COUNT + 1)
    Account.objects.bulk_create(Account(id, f"customer-{id}", INITIAL_BALANCE) for id in ids)


def read_account() -> None:
    from bank.models import Account

    account_id = random.randint(1, ACCOUNT_COUNT)
    assert Account.objects.get(id=account_id).name == f"customer-{account_id}"


def make_random_payment() -> None:
    from bank.payments import make_payment

    payer_id, payee_id = random.sample(range(1, ACCOUNT_COUNT + 1), 2)
    make_payment(str(uuid.uuid4()), payer_id, payee_id, 5)


def check_accounts(payment_count: int) -> None:
    from bank.models import Account, Payment

    expected = dict.fromkeys(range(1, ACCOUNT_COUNT + 1), INITIAL_BALANCE)
    for payer_id, payee_id, amount in Payment.objects.values_list("payer", "payee", "amount"):
        expected[payer_id] -= amount
        expected[payee_id] += amount
    assert dict(Account.objects.values_list("id", "balance")) == expected
    assert Payment.objects.count() == payment_count


def repeat_operation(operation: Callable[[], None], seconds: float) -> tuple[int, float]:
    """Returns the number of calls, and their duration in seconds."""
    read_account()
    start_barrier.wait()
    call_count = 0
    started_at = time.monotonic()
    while time.monotonic() < started_at + seconds:
        operation()
        call_count += 1
    duration = time.monotonic() - started_at
    connections.close_all()
    return call_count, duration


class WorkerPool(ProcessPoolExecutor):
    def __init__(self, database: dict[str, Any], process_count: int) -> None:
        arguments = (database, multiprocessing.Barrier(process_count))
        super().__init__(process_count, initializer=set_up_django, initargs=arguments)
        self.process_count = process_count
        self.call_count = 0

    def measure_rate(self, operation: Callable[[], None], seconds: float) -> int:
        calls = [
            self.submit(repeat_operation, operation, seconds) for _ in range(self.process_count)
        ]
        counts, durations = zip(*(call.result() for call in calls))
        self.call_count += sum(counts)
        return int(sum(counts) / max(durations))


def compare_databases(directory: Path, arguments: argparse.Namespace) -> None:
    def create_pool(engine: str, name: str, **options: Any) -> WorkerPool:
        options["timeout"] = LOCK_TIMEOUT_SECONDS
        return WorkerPool({"ENGINE": engine, "NAME": name, "OPTIONS": options}, arguments.processes)

    local = ("django.db.backends.sqlite3", str(directory / "local.db"))
    local_options = {"transaction_mode": "IMMEDIATE", "init_command": LOCAL_PRAGMAS}
    shared = ("porthold.django", "bank")
    writers = {
        "Porthold": create_pool(*shared, cluster=directory),
        "local file": create_pool(*local, **local_options),
    }
    readers = {
        "Porthold": create_pool(*shared, cluster=directory),
        "Porthold, read_only": create_pool(*shared, cluster=directory, read_only=True),
        "local file": create_pool(*local, **local_options),
    }
    for pool in writers.values():
        pool.submit(create_accounts).result()
    for operation, pools in [(read_account, readers), (make_random_payment, writers)]:
        rounds = [
            [pool.measure_rate(operation, arguments.seconds) for pool in pools.values()]
            for _ in range(arguments.rounds)
        ]
        for name, rates in zip(pools, zip(*rounds)):
            print(f"{operation.__name__} a second, {name}: {rates}")
    for name, pool in writers.items():
        pool.submit(check_accounts, pool.call_count).result()
        print(f"{name}: {pool.call_count} payments match the balances")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("porthold", type=Path, help="the porthold binary")
    parser.add_argument("--processes", type=int, default=64)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        command = [arguments.porthold.absolute(), "up", "--detach", "--dir", directory]
        subprocess.check_output([*command, "--replicas", "1", "--fetch-delay", "1ms..5ms"])
        try:
            compare_databases(Path(directory), arguments)
        finally:
            subprocess.check_output([arguments.porthold.absolute(), "down", "--dir", directory])


if __name__ == "__main__":
    main()
