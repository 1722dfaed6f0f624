"""Transfers that catch their errors keep their sum, while page nodes pause and the primary fails.

The environment variable SEED selects the faults and the transfers.
"""

import collections
import contextlib
import multiprocessing
import os
import random
import sqlite3
import time
import unittest

import django.conf
import porthold
import sqlalchemy
from django.db import DatabaseError, connections, transaction
from fixture import TIMEOUT_SECONDS, Cluster, wait_until

SEED = int(os.environ.get("SEED", "1"))
FAULT_KINDS = ["pause"] * 3 + ["failover"] * 3
ACCOUNT_COUNT = 8
NOTE_COUNT = 10_000
CANDIDATES = ("primary", "replica-0", "replica-1")
# The workers' node is never killed.
NODE = "replica-2"
STATEMENT_TIMEOUT_SECONDS = 0.5
SCHEMA = f"""
    CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER);
    CREATE TABLE transfers (reference TEXT PRIMARY KEY, payer_id INTEGER, payee_id INTEGER);
    CREATE TABLE notes (id INTEGER PRIMARY KEY, text);
    WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT {NOTE_COUNT})
    INSERT INTO notes SELECT id, hex(randomblob(500)) FROM ids;
    INSERT INTO accounts SELECT id, 0 FROM notes LIMIT {ACCOUNT_COUNT};
"""
ERRORS = (sqlite3.Error, DatabaseError, sqlalchemy.exc.SQLAlchemyError)


def connect(directory, **options):
    options = {"node": NODE, "timeout": STATEMENT_TIMEOUT_SECONDS, **options}
    return porthold.connect("bank", directory, **options)


def create_plain_driver(directory):
    """Each driver yields a function that runs SQL, and one that opens a savepoint."""
    connection = connect(directory)

    @contextlib.contextmanager
    def open_transaction():
        with connection:
            yield connection.execute, contextlib.nullcontext

    return open_transaction


def create_django_driver(directory):
    options = {"cluster": directory, "node": NODE, "timeout": STATEMENT_TIMEOUT_SECONDS}
    database = {"ENGINE": "porthold.django", "NAME": "bank", "OPTIONS": options}
    if not django.conf.settings.configured:
        django.conf.settings.configure(DATABASES={"default": database})
        django.setup()

    @contextlib.contextmanager
    def open_transaction():
        with transaction.atomic(), connections["default"].cursor() as cursor:
            yield cursor.execute, transaction.atomic

    return open_transaction


def create_sqlalchemy_driver(directory):
    engine = sqlalchemy.create_engine(
        "sqlite://",
        creator=lambda: connect(directory, check_same_thread=False),
        poolclass=sqlalchemy.QueuePool,
    )

    @contextlib.contextmanager
    def open_transaction():
        with engine.begin() as connection:
            yield connection.exec_driver_sql, connection.begin_nested

    return open_transaction


DRIVERS = [create_plain_driver, create_django_driver, create_sqlalchemy_driver]


def make_transfer(open_transaction, generator, reference, caught_count):
    payer_id, payee_id = generator.sample(range(ACCOUNT_COUNT), 2)
    steps = [
        f"UPDATE accounts SET balance = balance - 1 WHERE id = {payer_id}",
        f"INSERT INTO transfers VALUES ('{reference}', {payer_id}, {payee_id})",
        f"UPDATE accounts SET balance = balance + 1 WHERE id = {payee_id}",
    ]
    with open_transaction() as (execute_sql, open_savepoint):
        for sql in steps:
            execute_sql(sql)
            # An optional step, whose page is probably not cached.
            try:
                with generator.choice([open_savepoint, contextlib.nullcontext])():
                    note_id = generator.randrange(NOTE_COUNT)
                    execute_sql(f"SELECT length(text) FROM notes WHERE id = {note_id}").fetchall()
            except ERRORS:
                caught_count.value += 1


def run_worker(index, directory, counts, is_stopped, results):
    generator, open_transaction = random.Random(f"{SEED}-{index}"), None
    references, attempt_count = [], 0
    while not is_stopped.is_set():
        attempt_count += 1
        reference = f"{index}-{attempt_count}"
        with contextlib.suppress(*ERRORS):
            open_transaction = open_transaction or DRIVERS[index](directory)
            make_transfer(open_transaction, generator, reference, counts["caught"])
            references.append(reference)
            counts["committed"].value += 1
        time.sleep(0.01)
    results.put(references)


class FaultTest(unittest.TestCase):
    def test_transfers_that_catch_errors_keep_their_sum(self):
        options = ["--replicas", "3", "--candidates", "2", "--log-memory", "1MiB"]
        self.cluster = self.enterContext(Cluster(*options))
        observer = connect(self.cluster.directory, timeout=TIMEOUT_SECONDS)
        self.enterContext(contextlib.closing(observer)).executescript(SCHEMA)

        context = multiprocessing.get_context("spawn")
        is_stopped, results = context.Event(), context.Queue()
        self.counts = [
            {name: context.RawValue("q") for name in ("caught", "committed")} for _ in DRIVERS
        ]
        for index, counts in enumerate(self.counts):
            arguments = (index, self.cluster.directory, counts, is_stopped, results)
            worker = context.Process(target=run_worker, args=arguments)
            worker.start()
            self.addCleanup(worker.join)
            self.addCleanup(worker.kill)

        generator = random.Random(SEED)
        for kind in generator.sample(FAULT_KINDS, len(FAULT_KINDS)):
            self.wait_for_commits()
            time.sleep(generator.uniform(0, 0.2))
            self.pause_page_nodes() if kind == "pause" else self.kill_primary()
        # Each driver must have caught an error, whichever held the write lock at each fault.
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not all(self.get_counts("caught")):
            self.assertLess(time.monotonic(), deadline, f"{SEED=}: {self.get_counts('caught')}")
            self.wait_for_commits()
            self.pause_page_nodes()
        self.wait_for_commits()
        is_stopped.set()
        acknowledged = {name for _ in DRIVERS for name in results.get(timeout=TIMEOUT_SECONDS)}

        with observer:
            observer.execute("BEGIN IMMEDIATE")
            transfers = observer.execute("SELECT * FROM transfers").fetchall()
            balances = dict(observer.execute("SELECT * FROM accounts"))
        expected = collections.Counter(dict.fromkeys(balances, 0))
        expected.subtract(payer_id for _, payer_id, _ in transfers)
        expected.update(payee_id for _, _, payee_id in transfers)
        self.assertEqual(sum(balances.values()), 0, f"{SEED=}")
        self.assertEqual(balances, dict(expected), f"{SEED=}")
        self.assertEqual(acknowledged - {row[0] for row in transfers}, set(), f"{SEED=}")

    def get_counts(self, name):
        return [counts[name].value for counts in self.counts]

    def wait_for_commits(self):
        old_counts = self.get_counts("committed")
        wait_until(lambda: all(map(int.__gt__, self.get_counts("committed"), old_counts)))

    def pause_page_nodes(self):
        """Ends once a worker has caught an error, or has had the time for several."""
        self.cluster.run_command("fault", "wipe-cache", NODE)
        self.wait_for_commits()
        old_counts = self.get_counts("caught")
        deadline = time.monotonic() + 8 * STATEMENT_TIMEOUT_SECONDS
        self.cluster.run_command("fault", "pause", "page-*")
        wait_until(lambda: self.get_counts("caught") != old_counts or time.monotonic() > deadline)
        self.cluster.run_command("fault", "resume")

    def kill_primary(self):
        names = []
        wait_until(lambda: names.extend(filter(self.is_primary, CANDIDATES)) or names)
        name = names[0]
        self.cluster.run_command("fault", "kill", name)
        self.wait_for_commits()
        self.cluster.run_command("fault", "start", name)

    def is_primary(self, name):
        with contextlib.suppress(OSError):
            return self.cluster.get_metric(name, "is_primary") == 1
        return False
