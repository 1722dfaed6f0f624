"""Tests a reader that stays open while every node's directory is replaced by an older copy."""

import shutil
import sqlite3
import time
import unittest

import fixture
from fixture import TIMEOUT_SECONDS, query_value

setUpModule = fixture.load_extension

SCHEMA = "CREATE TABLE accounts AS SELECT 100 AS balance; CREATE TABLE notes (text);"
QUERY = "SELECT balance, (SELECT count(*) FROM notes) FROM accounts"


class RestoreTest(unittest.TestCase):
    def connect_reader(self):
        uri = f"{self.cluster.uri}&credentials={self.credentials}&timeout_ms=120000"
        connection = sqlite3.connect(uri, uri=True, isolation_level=None)
        self.addCleanup(connection.close)
        return connection

    def copy_directories(self, source, target):
        self.cluster.stop_nodes()
        shutil.rmtree(self.cluster.directory / target, ignore_errors=True)
        shutil.copytree(self.cluster.directory / source, self.cluster.directory / target)

    def test_reader_returns_no_value_of_the_old_history(self):
        self.cluster = self.enterContext(fixture.SecureCluster())
        self.credentials = self.cluster.copy_credentials("ca.crt", "read-only.token")
        self.cluster.run_script(SCHEMA)
        self.copy_directories("data", "copy")
        self.cluster.start_nodes()
        self.cluster.run_script("UPDATE accounts SET balance = balance + 900;")
        reader, transaction = self.connect_reader(), self.connect_reader()
        transaction.execute("BEGIN")
        for connection in [transaction, reader]:
            self.assertEqual(connection.execute(QUERY).fetchall(), [(1000, 0)])

        self.copy_directories("copy", "data")
        self.cluster.start_nodes()
        self.cluster.run_script("INSERT INTO notes VALUES (randomblob(1000));" * 5)
        # Until it hears from the log, the reader may stay at its last snapshot for `max_staleness`.
        deadline = time.monotonic() + TIMEOUT_SECONDS
        with self.assertRaises(sqlite3.OperationalError):
            while time.monotonic() < deadline:
                self.assertEqual(reader.execute(QUERY).fetchall(), [(1000, 0)])

        self.assertEqual(self.connect_reader().execute(QUERY).fetchall(), [(100, 5)])
        for connection in [reader, transaction]:
            for sql in [QUERY, "SELECT porthold_token()", QUERY]:
                with self.assertRaises(sqlite3.OperationalError):
                    connection.execute(sql)
            self.assertIn("history", query_value(connection, "SELECT porthold_last_error()"))
