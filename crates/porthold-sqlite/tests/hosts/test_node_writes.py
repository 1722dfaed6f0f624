"""Tests writes through `node=` from several processes, on a real cluster."""

import contextlib
import multiprocessing
import os
import random
import shutil
import signal
import sqlite3
import tempfile
import time
import unittest
from pathlib import Path

import fixture
from fixture import TIMEOUT_SECONDS, query_value

setUpModule = fixture.load_extension

ACCOUNT_COUNT = 500
SCHEMA = f"""CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance, padding);
    CREATE TABLE ledger (id UNIQUE, payer, payee);
    INSERT INTO accounts WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT {ACCOUNT_COUNT})
    SELECT id, 0, randomblob(500) FROM ids"""
DEPOSIT = "UPDATE accounts SET balance = balance + ? WHERE id = ?"
WRONG_BALANCE_COUNT = """SELECT count(*) FROM accounts WHERE balance !=
    (SELECT count(*) FROM ledger WHERE payee = accounts.id) - (SELECT count(*) FROM ledger WHERE payer = accounts.id)"""
PROCESSES = multiprocessing.get_context("spawn")


def connect_database(uri):
    return sqlite3.connect(uri, uri=True, isolation_level=None, timeout=TIMEOUT_SECONDS)


def run_payments(uri, record_path):
    """Pays until it is killed. Records each id before the attempt, and then its outcome."""
    fixture.load_extension()
    connection = connect_database(uri)
    with open(record_path, "w", buffering=1) as record:
        while True:
            payment_id = random.getrandbits(60)
            payer, payee = random.sample(range(ACCOUNT_COUNT), 2)
            print(payment_id, "unknown", file=record)
            try:
                connection.execute(random.choice(["BEGIN", "BEGIN IMMEDIATE"]))
                connection.execute(DEPOSIT, [-1, payer])
                connection.execute(DEPOSIT, [1, payee])
                connection.execute("INSERT INTO ledger VALUES (?, ?, ?)", [payment_id, payer, payee])
                connection.execute("COMMIT")
                print(payment_id, "committed", file=record)
            except sqlite3.OperationalError as error:
                assert error.sqlite_errorname.startswith("SQLITE_IOERR"), error.sqlite_errorname
                if error.sqlite_errorname != "SQLITE_IOERR_FSYNC":
                    print(payment_id, "failed", file=record)
                with contextlib.suppress(sqlite3.OperationalError):
                    connection.rollback()


def commit_after_pause(uri, pipe):
    fixture.load_extension()
    connection = connect_database(uri)
    connection.execute("BEGIN")
    connection.execute(DEPOSIT, [100, 1])
    pipe.send("locked")
    pipe.recv()
    try:
        connection.execute("COMMIT")
        pipe.send("committed")
    except sqlite3.OperationalError as error:
        pipe.send(f"{error.sqlite_errorname} {query_value(connection, 'SELECT porthold_last_error()')}")
    connection.execute(DEPOSIT, [10, 1])


def read_outcomes(path):
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return {int(payment_id): outcome for payment_id, outcome in map(str.split, lines)}


class ClusterTest(unittest.TestCase):
    options: tuple[str, ...] = ()

    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        options = ["--replicas", "2", "--candidates", "1", "--cache-size", "64MiB", *self.options]
        self.run_porthold("up", *options, "--detach")
        self.addCleanup(self.run_porthold, "down")
        self.connect("primary").executescript(SCHEMA)

    def run_porthold(self, *arguments):
        fixture.run_porthold(*arguments, "--dir", self.directory / "data")

    def get_uri(self, node, role="primary"):
        return f"file:bank?vfs=porthold&dir={self.directory}/data&node={node}&role={role}&timeout_ms=120000"

    def connect(self, node, role="primary"):
        return self.enterContext(contextlib.closing(connect_database(self.get_uri(node, role))))


class NodeWriteTest(ClusterTest):
    def start_process(self, target, *arguments):
        process = PROCESSES.Process(target=target, args=arguments)
        process.start()
        self.addCleanup(process.join)
        self.addCleanup(process.kill)
        return process

    def wait_for_commits(self, writers):
        """Returns once each of `writers`, which maps processes to their records, has committed 20 more."""

        def count_commits(path):
            return list(read_outcomes(path).values()).count("committed")

        deadline = time.monotonic() + TIMEOUT_SECONDS
        for process, path in writers.items():
            end_count = count_commits(path) + 20
            while count_commits(path) < end_count:
                self.assertTrue(process.is_alive() and time.monotonic() < deadline, path.name)
                time.sleep(0.05)

    def test_payments_survive_killed_writers_and_a_failover(self):
        paths = [self.directory / f"writer-{index}" for index in range(6)]
        nodes = ["primary", "replica-0", "replica-1"] * 2
        writers = {self.start_process(run_payments, self.get_uri(node), path): path for node, path in zip(nodes, paths)}
        self.wait_for_commits(writers)
        for process in list(writers)[::3]:
            process.kill()
            del writers[process]
            self.wait_for_commits(writers)
        self.run_porthold("fault", "kill", "primary")
        self.wait_for_commits(writers)
        for process in writers:
            process.kill()
            process.join()

        outcomes = {key: outcome for path in paths for key, outcome in read_outcomes(path).items()}
        connection = self.connect("replica-1")
        connection.execute("BEGIN IMMEDIATE")
        stored_ids = {payment_id for (payment_id,) in connection.execute("SELECT id FROM ledger")}
        self.assertLessEqual({key for key in outcomes if outcomes[key] == "committed"}, stored_ids)
        self.assertLessEqual(stored_ids, {key for key in outcomes if outcomes[key] != "failed"})
        self.assertEqual(query_value(connection, WRONG_BALANCE_COUNT), 0)
        self.assertEqual(query_value(connection, "PRAGMA integrity_check"), "ok")

    def test_paused_holder_loses_the_lock_and_commits_nothing(self):
        pipe, child_pipe = PROCESSES.Pipe()
        holder = self.start_process(commit_after_pause, self.get_uri("primary"), child_pipe)
        child_pipe.close()
        self.assertEqual(pipe.recv(), "locked")
        os.kill(holder.pid, signal.SIGSTOP)
        connection = self.connect("replica-1")
        connection.execute(DEPOSIT, [1, 1])
        os.kill(holder.pid, signal.SIGCONT)
        pipe.send("commit")
        self.assertRegex(pipe.recv(), "^SQLITE_IOERR_WRITE .*write lock")
        holder.join()
        self.assertEqual(query_value(connection, "SELECT sum(balance) FROM accounts"), 11)

    def test_process_reads_its_own_writes_and_role_replica_cannot_write(self):
        writer, reader = self.connect("replica-1"), self.connect("replica-1", "replica")
        self.assertIn("uses a node", query_value(writer, "SELECT porthold_explain(?)", DEPOSIT))
        for count in range(1, 200):
            query_value(writer, "SELECT porthold_execute(?, 1, 1)", DEPOSIT)
            self.assertEqual(query_value(reader, "SELECT sum(balance) FROM accounts"), count)
        for connection in [reader, self.connect("primary", "replica")]:
            for sql in ["DELETE FROM accounts", "SELECT porthold_execute('DELETE FROM accounts')"]:
                with self.assertRaises(sqlite3.OperationalError) as context:
                    connection.execute(sql)
                self.assertEqual(context.exception.sqlite_errorname, "SQLITE_READONLY")

    def test_free_lock_needs_no_busy_timeout(self):
        for node in ["primary", "replica-1"]:
            for prefix in ["BEGIN", "BEGIN IMMEDIATE", "BEGIN; SELECT count(*) FROM accounts"]:
                connection = self.connect(node)
                connection.execute("PRAGMA busy_timeout=0")
                for _ in range(20):
                    connection.executescript(f"{prefix}; UPDATE accounts SET balance = balance + 1 WHERE id = 1; COMMIT")
                    connection.executescript(f"{prefix}; DELETE FROM accounts; ROLLBACK")
        self.assertEqual(query_value(connection, "SELECT sum(balance) FROM accounts"), 120)

    def test_large_transactions_commit_or_roll_back_whole(self):
        for node in ["primary", "replica-1"]:
            connection = self.connect(node)
            for end, expected_length in [("ROLLBACK", 500), ("COMMIT", 40000)]:
                connection.executescript(f"BEGIN; UPDATE accounts SET padding = randomblob(40000); {end}")
                self.assertEqual(query_value(connection, "SELECT avg(length(padding)) FROM accounts"), expected_length)
            connection.executescript("VACUUM; UPDATE accounts SET padding = randomblob(500); VACUUM")
            self.assertEqual(query_value(self.connect("replica-0"), "PRAGMA integrity_check"), "ok")


class LaggingReplicaTest(ClusterTest):
    options = ("--log-stream-delay", "200ms")

    def test_writer_and_its_cursor_read_commits_that_are_not_replayed(self):
        other = self.connect("primary")
        uri = self.get_uri("replica-1") + "&consistency=session"
        connection = self.enterContext(contextlib.closing(connect_database(uri)))
        last_id = ACCOUNT_COUNT - 1
        for count in range(1, 4):
            other.execute(DEPOSIT, [1, last_id])
            connection.execute("BEGIN IMMEDIATE")
            cursor = connection.execute("SELECT balance FROM accounts")
            connection.execute(DEPOSIT, [10, last_id - 100])
            connection.execute("COMMIT")
            connection.execute("PRAGMA shrink_memory")
            self.assertEqual(sum(balance for (balance,) in cursor), 11 * count)
            self.assertEqual(query_value(connection, "SELECT sum(balance) FROM accounts"), 11 * count)


class TokenTest(unittest.TestCase):
    def test_only_the_read_write_token_can_write(self):
        cluster = self.enterContext(fixture.SecureCluster(has_primary=True))
        reader_directory = cluster.directory / "reader"
        reader_directory.mkdir()
        shutil.copy(cluster.directory / "cluster.toml", reader_directory)
        cluster.copy_credentials("ca.crt", "read-only.token").rename(reader_directory / "credentials")

        def connect(directory):
            uri = f"file:bank?vfs=porthold&cluster={directory}/cluster.toml&node=primary&role=primary"
            return self.enterContext(contextlib.closing(connect_database(f"{uri}&timeout_ms=120000")))

        connect(cluster.directory).executescript(SCHEMA)
        reader = connect(reader_directory)
        for sql in ["DELETE FROM accounts", "SELECT porthold_execute('DELETE FROM accounts')"]:
            with self.assertRaises(sqlite3.OperationalError) as context:
                reader.execute(sql)
            self.assertEqual(context.exception.sqlite_errorname, "SQLITE_READONLY")
        self.assertEqual(query_value(reader, "SELECT count(*) FROM accounts"), ACCOUNT_COUNT)

    def test_revoked_token_is_not_reported_as_a_read_only_database(self):
        cluster = self.enterContext(fixture.SecureCluster(has_primary=True))
        client_directory = cluster.directory / "client"
        client_directory.mkdir()
        shutil.copy(cluster.directory / "cluster.toml", client_directory)
        cluster.copy_credentials("ca.crt", "read-write.token").rename(client_directory / "credentials")
        uri = f"file:bank?vfs=porthold&cluster={client_directory}/cluster.toml&node=primary&role=primary"
        connection = self.enterContext(contextlib.closing(connect_database(f"{uri}&timeout_ms=120000")))
        connection.executescript(SCHEMA)

        cluster.stop_nodes()
        (cluster.directory / "credentials/read-write.token").write_text("0123456789abcdef" * 4)
        cluster.start_nodes()
        for sql in [
            "DELETE FROM accounts",
            "SELECT count(*) FROM accounts",
            "SELECT porthold_execute('DELETE FROM accounts')",
        ]:
            with self.assertRaises(sqlite3.DatabaseError) as context:
                connection.execute(sql)
            self.assertEqual(context.exception.sqlite_errorname, "SQLITE_PERM", sql)
            self.assertIn("token is wrong", query_value(connection, "SELECT porthold_last_error()"))
