"""Tests the rules for lost transactions and unfinished cursors, on a real cluster."""

import contextlib
import sqlite3
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor

import porthold
from fixture import TIMEOUT_SECONDS, Cluster

SCHEMA = """
    DROP TABLE IF EXISTS accounts;
    CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER);
    INSERT INTO accounts VALUES (1, 100), (2, 0), (3, 0), (4, 0);
"""
DEBIT = "UPDATE accounts SET balance = balance - 25 WHERE id = 1"
CREDIT = "UPDATE accounts SET balance = balance + 25 WHERE id = 2"
SELECT_IDS = "SELECT id FROM accounts"
LOST_PATTERN = "rolled back the whole transaction"
MODES = [{}, {"isolation_level": None}]
if sys.version_info >= (3, 12):
    MODES += [{"autocommit": False}, {"autocommit": True}]


class TransactionTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = cls.enterClassContext(Cluster("--replicas", "0"))

    def setUp(self):
        self.other = self.connect(isolation_level=None)
        self.other.executescript(SCHEMA)

    def connect(self, **options):
        options = {"timeout": TIMEOUT_SECONDS, **options}
        connection = porthold.connect("bank", self.cluster.directory, **options)
        return self.enterContext(contextlib.closing(connection))

    def lose_transaction(self, connection, begin_sql="BEGIN"):
        if not connection.in_transaction:
            connection.execute(begin_sql)
        connection.execute(DEBIT)
        with self.assertRaises(sqlite3.IntegrityError):
            connection.execute("INSERT OR ROLLBACK INTO accounts VALUES (1, 0)")

    def query_balances(self, connection):
        return [row[0] for row in connection.execute("SELECT balance FROM accounts WHERE id < 3")]

    def test_lost_transaction_refuses_everything_until_its_rollback(self):
        for mode in MODES:
            connection = self.connect(**mode)
            self.lose_transaction(connection)
            for index, call in enumerate(
                [
                    lambda: connection.execute(CREDIT),
                    lambda: connection.execute(f"{CREDIT} RETURNING id"),
                    lambda: connection.execute("SELECT 1"),
                    lambda: connection.execute("BEGIN"),
                    lambda: connection.execute("SAVEPOINT inner"),
                    lambda: connection.execute("ROLLBACK TO inner"),
                    lambda: connection.execute("RELEASE inner"),
                    lambda: connection.executemany(CREDIT, [()]),
                    lambda: connection.executescript(CREDIT),
                    lambda: connection.cursor(sqlite3.Cursor).execute(CREDIT),
                    lambda: connection.cursor(type("Own", (sqlite3.Cursor,), {})).execute(CREDIT),
                    lambda: connection.blobopen("accounts", "balance", 1),
                    connection.serialize,
                ]
            ):
                with self.subTest(index=index, **mode):
                    self.assertRaisesRegex(sqlite3.OperationalError, LOST_PATTERN, call)
                    self.assertTrue(connection.in_transaction)
            connection.execute("/* end */ rollback;")
            self.assertFalse(connection.in_transaction)
            self.assertEqual(self.query_balances(connection), [100, 0])

    def test_commit_of_a_lost_transaction_fails_and_ends_it(self):
        connection = self.connect()
        for commit in [
            connection.commit,
            lambda: connection.execute("END TRANSACTION"),
            lambda: connection.__exit__(None, None, None),
            lambda: setattr(connection, "isolation_level", None),
        ]:
            self.lose_transaction(connection)
            self.assertRaisesRegex(sqlite3.OperationalError, LOST_PATTERN, commit)
            self.assertEqual(self.query_balances(connection), [100, 0])

    def test_first_savepoint_ends_or_restarts_a_lost_transaction(self):
        connection = self.connect(isolation_level=None)
        self.lose_transaction(connection, 'SAVEPOINT "Outer"')
        self.assertRaises(sqlite3.OperationalError, connection.execute, "RELEASE outer")
        self.assertFalse(connection.in_transaction)

        connection.execute("SAVEPOINT outer")
        connection.execute("SAVEPOINT outer")
        self.lose_transaction(connection)
        self.assertRaises(sqlite3.OperationalError, connection.execute, "ROLLBACK TO outer")
        connection.rollback()

        self.lose_transaction(connection, "SAVEPOINT outer")
        for sql in ["ROLLBACK TO SAVEPOINT outer", CREDIT, "RELEASE outer"]:
            connection.execute(sql)
        self.assertFalse(connection.in_transaction)
        self.assertEqual(self.query_balances(self.other), [100, 25])

    def test_release_of_a_savepoint_of_a_script_commits(self):
        connection = self.connect(isolation_level=None)
        connection.executescript(f"SAVEPOINT outer; {DEBIT}")
        connection.execute("RELEASE outer")
        self.assertFalse(connection.in_transaction)
        self.assertEqual(self.query_balances(connection), [75, 0])

    @unittest.skipIf(sys.version_info < (3, 12), "`autocommit` needs Python 3.12")
    def test_commit_by_a_script_or_a_setting_loses_no_transaction(self):
        connection = self.connect(autocommit=True)
        connection.execute("BEGIN")
        script = f"""CREATE TRIGGER "a;b" AFTER DELETE ON accounts BEGIN SELECT ';'; END; -- ;
            {DEBIT}; COMMIT; SELECT missing"""
        self.assertRaisesRegex(sqlite3.Error, "missing", connection.executescript, script)
        connection.execute("BEGIN")
        connection.execute(CREDIT)
        connection.autocommit = True
        self.assertFalse(connection.in_transaction)
        self.assertEqual(self.query_balances(connection), [75, 25])

    def test_error_that_keeps_the_transaction_refuses_nothing(self):
        with self.connect() as connection:
            connection.execute(DEBIT)
            for sql in ["INSERT INTO accounts VALUES (1, 0)", "SELECT missing"]:
                self.assertRaises(sqlite3.Error, connection.execute, sql)
            connection.execute(CREDIT)
        self.assertEqual(self.query_balances(self.other), [75, 25])

    @unittest.skipIf(sys.version_info < (3, 12), "`autocommit` needs Python 3.12")
    def test_failed_commit_begins_the_next_transaction(self):
        connection = self.connect(autocommit=False, timeout=2)
        connection.execute("UPDATE accounts SET balance = 1 WHERE id = 4")
        with self.cluster.pause_log():
            self.assertRaisesRegex(sqlite3.OperationalError, "UNKNOWN", connection.commit)
        self.assertTrue(connection.in_transaction)
        connection.rollback()

    def test_unfinished_cursor_keeps_its_snapshot_only_for_itself(self):
        for balance, mode in enumerate(MODES):
            with self.subTest(**mode):
                connection = self.connect(**mode)
                cursor = connection.execute(SELECT_IDS)
                self.assertEqual(cursor.fetchone(), (1,))
                connection.commit()
                self.other.execute("UPDATE accounts SET balance = ?", [balance])
                self.assertEqual(self.query_balances(connection), [balance] * 2)
                self.assertEqual(
                    (cursor.fetchmany(), next(cursor), cursor.fetchall(), cursor.fetchone()),
                    ([(2,)], (3,), [(4,)], None),
                )

    def test_reused_cursor_takes_a_new_snapshot(self):
        cursor = self.connect(isolation_level=None).execute(SELECT_IDS)
        self.other.execute(DEBIT)
        self.assertEqual(cursor.execute(f"{DEBIT} RETURNING balance").fetchall(), [(50,)])

    def test_error_of_a_buffered_row_goes_to_its_own_cursor(self):
        connection = self.connect()
        cursor = connection.cursor()
        cursor.row_factory = lambda _, row: 1 // (2 - row[0])
        cursor.execute(SELECT_IDS)
        self.other.execute(DEBIT)
        self.assertEqual(self.query_balances(connection), [75, 0])
        self.assertEqual(cursor.fetchone(), 1)
        self.assertRaises(ZeroDivisionError, cursor.fetchall)

    def test_function_can_query_its_connection(self):
        connection = self.connect(isolation_level=None)
        connection.create_function("debit", 0, lambda: self.query_balances(connection)[0])
        self.assertEqual(
            connection.execute("SELECT debit() FROM accounts").fetchall(), [(100,)] * 4
        )
        connection.execute("UPDATE accounts SET balance = debit() WHERE id = 2 RETURNING id")
        self.assertEqual(self.query_balances(self.other), [100, 100])

    def test_refused_thread_leaves_a_cursor_intact(self):
        connection = self.connect()
        cursor, idle_cursor = connection.execute(SELECT_IDS), connection.cursor()
        with ThreadPoolExecutor() as pool:
            future = pool.submit(idle_cursor.execute, SELECT_IDS)
            self.assertRaises(sqlite3.ProgrammingError, future.result)
        self.assertEqual(len(cursor.fetchall()), 4)

    def test_token_takes_no_snapshot(self):
        connection = self.connect()
        connection.execute("BEGIN")
        connection.get_token()
        self.other.execute(DEBIT)
        self.assertEqual(self.query_balances(connection), [75, 0])
