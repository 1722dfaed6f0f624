"""Tests reads through `node=`, and long reads on both backends, on a real cluster."""

import contextlib
import http.client
import json
import re
import shutil
import sqlite3
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import fixture
from fixture import TIMEOUT_SECONDS, query_value

setUpModule = fixture.load_extension

ROW_COUNT = 2000
SCHEMA = f"""CREATE TABLE accounts (id INTEGER PRIMARY KEY, branch, balance, padding);
    INSERT INTO accounts SELECT value, value * 7919 % 10, 100, randomblob(3000)
    FROM generate_series(1, {ROW_COUNT});
    CREATE INDEX accounts_branch ON accounts (branch);"""
TOTAL = "SELECT sum(balance) FROM accounts"
DEPOSITS = "UPDATE accounts SET balance = balance + 1;"
SMALL_DEPOSITS = "UPDATE accounts SET balance = balance + 1 WHERE id % 100 = 0;"
NODE = "replica-0"


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.05)


class ClusterTest(unittest.TestCase):
    """A replica node, and an embedded primary in a shell."""

    def start_cluster(self, *options):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.options = ["--replicas", "1", "--no-primary", "--cache-size", "64MiB", "--detach", *options]
        self.run_porthold("up", *self.options)
        self.addCleanup(self.run_porthold, "down")
        self.uri = f"file:bank?vfs=porthold&dir={self.directory / 'data'}&timeout_ms=120000"
        self.start_writer()
        self.write(SCHEMA)

    def start_writer(self):
        self.writer = fixture.start_shell(self.directory, f"{self.uri}&role=primary")
        self.addCleanup(self.writer.communicate)

    def run_porthold(self, *arguments):
        return fixture.run_porthold(*arguments, "--dir", self.directory / "data")

    def write(self, script):
        return int(fixture.run_in_shell(self.writer, f"{script} SELECT porthold_token();"))

    def connect(self, parameters=f"&node={NODE}"):
        connection = sqlite3.connect(
            self.uri + parameters, uri=True, isolation_level=None, check_same_thread=False
        )
        self.addCleanup(connection.close)
        return connection

    def get_metric(self, name):
        nodes = json.loads(self.run_porthold("status", "--json").stdout)["nodes"]
        address = next(node for node in nodes if node["name"] == NODE)["admin_address"]
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            connection.request("GET", "/status")
            return json.load(connection.getresponse())["metrics"][name]

    def restart_node(self, *options):
        self.run_porthold("fault", "restart", NODE, *options)


class NodeTest(ClusterTest):
    def test_reads_follow_tokens_positions_and_snapshots(self):
        self.start_cluster()
        reader, latest = self.connect(), self.connect(f"&node={NODE}&consistency=latest")
        reader.execute("BEGIN")
        old_token = query_value(reader, "SELECT porthold_token()")
        token = self.write(DEPOSITS)
        self.assertEqual(query_value(latest, TOTAL), 101 * ROW_COUNT)
        self.assertEqual(query_value(reader, TOTAL), 100 * ROW_COUNT)
        with self.assertRaisesRegex(sqlite3.OperationalError, "snapshot is fixed"):
            reader.execute("SELECT porthold_wait(?)", [token])
        reader.execute("COMMIT")
        token = self.write(DEPOSITS)
        self.assertGreaterEqual(query_value(reader, "SELECT porthold_wait(?)", token), token)
        self.assertEqual(query_value(reader, TOTAL), 102 * ROW_COUNT)
        with self.assertRaisesRegex(sqlite3.OperationalError, "TIMEOUT"):
            reader.execute("SELECT porthold_wait(?, 50)", [token + 10**9])

        past = self.connect(f"&node={NODE}&lsn={old_token}&allow_export=1")
        self.assertEqual(query_value(past, TOTAL), 100 * ROW_COUNT)
        past.execute("SELECT porthold_export(?)", [str(self.directory / "past.db")])
        with contextlib.closing(sqlite3.connect(self.directory / "past.db")) as copy:
            self.assertEqual(query_value(copy, "PRAGMA integrity_check"), "ok")
            self.assertEqual(query_value(copy, TOTAL), 100 * ROW_COUNT)
        with self.assertRaisesRegex(sqlite3.OperationalError, "readonly"):
            reader.execute(DEPOSITS)

    def test_bad_parameters_are_refused(self):
        self.start_cluster()
        for parameters, reason in [
            ("&node=log-0", "no compute node"),
            (f"&node={NODE}&compute_cache_size=1GiB", "for an embedded compute"),
            (f"&node={NODE}&role=primary&takeover=1", "for an embedded compute"),
            (f"&node={NODE}&lsn={10**12}", "past the log's end"),
            ("&compute_cache_size=1GiB&cache_size=1GiB", "repeated"),
        ]:
            with self.subTest(parameters), self.assertRaisesRegex(sqlite3.Error, reason):
                self.connect(parameters)
        connection = self.connect(f"&node={NODE}&_pragma=foreign_keys(1)&_pragma=busy_timeout(1)")
        self.assertEqual(query_value(connection, TOTAL), 100 * ROW_COUNT)

    def test_new_process_fetches_nothing_again(self):
        self.start_cluster()
        self.restart_node("--cold")
        uri, expected = f"{self.uri}&node={NODE}", str(100 * ROW_COUNT)
        self.assertEqual(fixture.run_shell(self.directory, uri, f"{TOTAL};"), expected)
        fetch_count = self.get_metric("cache_fetches_total")
        self.assertGreater(fetch_count, ROW_COUNT / 4)
        self.assertEqual(fixture.run_shell(self.directory, uri, f"{TOTAL};"), expected)
        self.assertEqual(self.get_metric("cache_fetches_total"), fetch_count)

    def test_cold_lookups_are_prefetched(self):
        self.start_cluster("--fetch-delay", "100ms..100ms")
        for deposit_count in range(2):
            self.restart_node("--cold")
            reader = self.connect()
            reader.execute("BEGIN")
            reader.execute("SELECT porthold_token()")
            # The node caches no superseded page, so the second round needs the images.
            token = self.write(DEPOSITS * deposit_count)
            self.connect().execute("SELECT porthold_wait(?)", [token])
            started_at = time.monotonic()
            self.assertEqual(query_value(reader, f"{TOTAL} WHERE branch = 3"), 10 * ROW_COUNT)
            # Its 200 leaves would take 20 s one at a time.
            self.assertLess(time.monotonic() - started_at, 10)

    def test_transaction_outlasts_restarts_of_the_node(self):
        self.start_cluster()
        reader = self.connect()
        for deposit_count, options in enumerate([[], ["--cold"]]):
            reader.execute("BEGIN")
            reader.execute("SELECT porthold_token()")
            token = self.write(DEPOSITS)
            self.restart_node(*options)
            self.assertEqual(query_value(reader, TOTAL), (100 + deposit_count) * ROW_COUNT)
            reader.execute("COMMIT")
            reader.execute("SELECT porthold_wait(?)", [token])
            self.assertEqual(query_value(reader, TOTAL), (101 + deposit_count) * ROW_COUNT)

    def test_children_forked_beside_open_connections_can_read(self):
        self.start_cluster()
        script = f"""
import os, sqlite3, sys
fixture.load_extension()
def read_total(connection):
    return fixture.query_value(connection, {TOTAL!r})
inherited = sqlite3.connect(sys.argv[1], uri=True)
for _ in range(5):
    totals = {{read_total(inherited)}}
    if os.fork() == 0:
        totals |= {{read_total(inherited), read_total(sqlite3.connect(sys.argv[1], uri=True))}}
        os._exit(totals != {{{100 * ROW_COUNT}}})
    assert os.wait()[1] == 0
"""
        fixture.run_python(script, f"{self.uri}&node={NODE}&consistency=latest", check=True)

    def test_new_cluster_at_the_same_path_is_attached_again(self):
        self.start_cluster()
        old_reader = self.connect(f"&node={NODE}")
        self.assertEqual(query_value(old_reader, TOTAL), 100 * ROW_COUNT)
        fixture.run_in_shell(self.writer, ".open :memory:")
        self.run_porthold("down")
        shutil.rmtree(self.directory / "data")
        self.run_porthold("up", *self.options)
        self.start_writer()
        self.write("CREATE TABLE accounts AS SELECT 7 AS balance;")
        self.assertEqual(query_value(self.connect(), TOTAL), 7)


class FollowerTest(unittest.TestCase):
    def test_writer_on_a_lagging_replica_reads_every_acknowledged_commit(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory())) / "data"
        fixture.run_porthold("up", "--dir", directory, "--replicas", "1", "--log-stream-delay", "300ms..300ms", "--detach")
        self.addCleanup(fixture.run_porthold, "down", "--dir", directory)
        uri = f"file:bank?vfs=porthold&dir={directory}&role=primary&timeout_ms=120000&node="
        writer, follower = (sqlite3.connect(uri + node, uri=True) for node in ["primary", NODE])
        self.addCleanup(writer.close)
        self.addCleanup(follower.close)
        for version in range(1, 4):
            writer.execute(f"PRAGMA user_version = {version}")
            self.assertEqual(query_value(follower, "PRAGMA user_version"), version)


class ReadOnlyTokenTest(unittest.TestCase):
    def test_read_outlasts_retention_but_not_max_snapshot_age(self):
        cluster = self.enterContext(fixture.SecureCluster())
        cluster.run_script(SCHEMA)
        cluster.stop_nodes()
        path = cluster.directory / "cluster.toml"
        text = re.sub(r"(?m)^retention = .*", 'retention = "2s"', path.read_text())
        path.write_text(re.sub(r"(?m)^max_snapshot_age = .*", 'max_snapshot_age = "8s"', text))
        cluster.start_nodes()
        writer_uri = "file:bank?vfs=porthold&cluster=cluster.toml&role=primary&timeout_ms=120000"
        writer = self.enterContext(fixture.start_shell(cluster.directory, writer_uri))
        self.assertEqual(fixture.run_in_shell(writer, "PRAGMA user_version;"), "0")
        credentials = cluster.copy_credentials("ca.crt", "read-only.token")
        reader = sqlite3.connect(f"{cluster.uri}&credentials={credentials}&timeout_ms=120000", uri=True)
        self.addCleanup(reader.close)
        reader.execute("BEGIN")
        self.assertEqual(query_value(reader, TOTAL), 100 * ROW_COUNT)
        started_at = time.monotonic()
        with self.assertRaises(sqlite3.OperationalError):
            while time.monotonic() < started_at + TIMEOUT_SECONDS:
                fixture.run_in_shell(writer, SMALL_DEPOSITS)
                self.assertEqual(query_value(reader, TOTAL), 100 * ROW_COUNT)
                time.sleep(0.1)
        self.assertIn("TOOOLD", query_value(reader, "SELECT porthold_last_error()"))
        self.assertGreater(time.monotonic() - started_at, 7)


class LongReadTest(ClusterTest):
    def write_until(self, condition):
        """Commits until `condition` holds. The horizon moves only under writes."""
        def write_and_check():
            self.write(SMALL_DEPOSITS)
            return condition()
        wait_until(write_and_check)

    def write_for(self, seconds):
        deadline = time.monotonic() + seconds
        self.write_until(lambda: time.monotonic() > deadline)

    def write_until_expired(self, lsn):
        self.write_until(lambda: self.get_metric("retention_horizon_lsn") > lsn)

    def test_idle_reads_keep_their_snapshots_until_they_end_or_die(self):
        self.start_cluster("--retention", "2s")
        for parameters in [f"&node={NODE}", "&compute_cache_size=16MiB"]:
            with self.subTest(parameters):
                expected = fixture.run_in_shell(self.writer, f"{TOTAL};")
                reader = self.enterContext(fixture.start_shell(self.directory, self.uri + parameters))
                lsn = int(fixture.run_in_shell(reader, "BEGIN; SELECT porthold_token();"))
                self.write_for(5)
                if "node" in parameters:
                    self.restart_node("--cold")
                self.write_for(3)
                self.assertEqual(fixture.run_in_shell(reader, f"{TOTAL};"), expected)
                if "node" in parameters:
                    reader.kill()
                else:
                    fixture.run_in_shell(reader, "COMMIT;")
                self.write_until_expired(lsn)

    def test_read_fails_past_max_snapshot_age(self):
        self.start_cluster("--retention", "1s", "--set", "max_snapshot_age=3s")
        reader = self.connect()
        reader.execute("BEGIN")
        self.write_until_expired(query_value(reader, "SELECT porthold_token()"))
        with self.assertRaises(sqlite3.OperationalError):
            reader.execute(TOTAL)
        self.assertIn("TOOOLD", query_value(reader, "SELECT porthold_last_error()"))

    def test_slow_report_and_backups_succeed_under_writes(self):
        self.start_cluster("--retention", "2s", "--fetch-rate-limit", "200")
        self.restart_node("--cold")
        lsn = self.write("")
        report = fixture.start_shell(self.directory, f"{self.uri}&node={NODE}&lsn={lsn}&allow_export=1")
        report.stdin.write(f"{TOTAL}; SELECT porthold_export('copy.db');\n.quit\n")
        report.stdin.flush()
        started_at = time.monotonic()
        self.write_until(lambda: report.poll() is not None)
        self.assertEqual(report.communicate()[0].split(), [str(100 * ROW_COUNT), str(lsn)])
        self.assertGreater(time.monotonic() - started_at, 3, "the report must outlast retention")

        command = [fixture.BUILD_DIRECTORY / "porthold", "export", "full.backup", "--dir", "data"]
        backup = subprocess.Popen(command, cwd=self.directory, text=True, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        started_at = time.monotonic()
        self.write_until(lambda: backup.poll() is not None)
        self.assertEqual(backup.returncode, 0, backup.communicate()[1])
        self.assertGreater(time.monotonic() - started_at, 3, "the backup must outlast retention")
