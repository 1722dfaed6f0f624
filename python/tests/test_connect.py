"""Tests `porthold.connect` on a real cluster."""

import contextlib
import multiprocessing
import sqlite3
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import porthold
import sqlalchemy
from fixture import TIMEOUT_SECONDS, Cluster, run_program, wait_until

NAME = "bank é?role=replica&mode=memory#%41"
SCHEMA = """
    DROP TABLE IF EXISTS payments;
    DROP TABLE IF EXISTS accounts;
    CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER CHECK (balance >= 0));
    CREATE TABLE payments (account_id REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO accounts VALUES (1, 100);
"""
DEPOSIT = "UPDATE accounts SET balance = balance + 1"


def query_balance(connection):
    return connection.execute("SELECT balance FROM accounts WHERE id = 1").fetchone()[0]


def make_deposits(directory, node, deposit_count):
    connection = porthold.connect(NAME, directory, node=node, timeout=TIMEOUT_SECONDS)
    for _ in range(deposit_count):
        with connection:
            connection.execute(DEPOSIT)
    connection.row_factory = lambda *_: None
    return connection.get_token()


class ConnectTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = cls.enterClassContext(
            Cluster("--replicas", "1", "--set", "max_staleness=30s")
        )

    def setUp(self):
        self.connection = self.connect(isolation_level=None)
        self.connection.executescript(SCHEMA)

    def test_blank_statement_repeats_no_earlier_error(self):
        cursor = self.connection.cursor()
        for sql in ["", "", "; -- comment", "; -- comment"]:
            with self.assertRaises(sqlite3.IntegrityError):
                cursor.execute("UPDATE accounts SET balance = -1")
            self.assertEqual(cursor.execute(sql).fetchall(), [])
        with self.assertRaisesRegex(sqlite3.OperationalError, "syntax error"):
            cursor.execute("(")

    def connect(self, **options):
        options = {"timeout": TIMEOUT_SECONDS, **options}
        connection = porthold.connect(NAME, self.cluster.directory, **options)
        return self.enterContext(contextlib.closing(connection))

    def test_is_installed_outside_the_checkout(self):
        self.assertFalse(
            any((it / "Cargo.toml").exists() for it in porthold.EXTENSION_PATH.parents)
        )

    def test_loads_in_this_python_and_in_the_systems(self):
        script = (
            "import porthold, sys; connection = porthold.connect(*sys.argv[1:]);"
            "print(connection.execute('SELECT balance FROM accounts').fetchall())"
        )
        # Debian's has `enable_load_extension`, and pyenv's lacks it.
        for python in {sys.executable, "/usr/bin/python3"}:
            output = run_program(python, "-c", script, NAME, self.cluster.directory)
            self.assertEqual(output, "[(100,)]\n")

    def test_records_the_whole_name(self):
        with self.assertRaisesRegex(sqlite3.OperationalError, "^porthold: ") as raised:
            porthold.connect("bank é", self.cluster.directory)
        self.assertIn(NAME, str(raised.exception))

    def test_refuses_bad_arguments(self):
        for name, options in [
            ("", {}),
            (":memory:", {}),
            (NAME + "\0", {}),
            (NAME, {"node": "primary\0"}),
            (NAME, {"timeout": 0}),
            (NAME, {"timeout": float("nan")}),
            (NAME, {"timeout": float("inf")}),
        ]:
            with self.subTest(name=name, **options), self.assertRaises(ValueError):
                porthold.connect(name, self.cluster.directory, **options)
        with self.assertRaisesRegex(sqlite3.OperationalError, "primary&role=replica"):
            self.connect(node="primary&role=replica")
        for path in ("/missing/cluster.toml", __file__):
            with self.assertRaisesRegex(sqlite3.OperationalError, "cannot read cluster="):
                porthold.connect(NAME, path)

    def test_reads_a_cluster_file_as_editors_save_it(self):
        text = (self.cluster.directory / "cluster.toml").read_text()
        path = self.cluster.directory / "edited.toml"
        path.write_text("\ufeff" + text, encoding="utf-8", newline="\r\n")
        with contextlib.closing(porthold.connect(NAME, path)) as connection:
            self.assertEqual(query_balance(connection), 100)
        path.write_text(text, newline="\r")
        with self.assertRaisesRegex(sqlite3.OperationalError, "carriage return") as raised:
            porthold.connect(NAME, path)
        self.assertNotIn("\r", str(raised.exception))

    def test_skips_the_nodes_of_other_machines(self):
        text = (self.cluster.directory / "cluster.toml").read_text()
        path = Path(self.enterContext(tempfile.TemporaryDirectory()), "cluster.toml")
        header, *nodes = text.split("[[node]]")

        def move_nodes(*names):
            # The address is reserved for documentation, and is only passed to `bind`.
            tables = [
                table.replace("127.0.0.1", "192.0.2.1")
                if any(f'name = "{name}"' in table for name in names)
                else table
                for table in nodes
            ]
            path.write_text("[[node]]".join([header, *tables]))

        move_nodes("primary")
        self.assertEqual(porthold._cluster_file.select_node(path, None).node, "replica-0")
        move_nodes("primary", "replica-0")
        with self.assertRaisesRegex(sqlite3.OperationalError, "no compute node"):
            porthold.connect(NAME, path)

    def test_read_only_connection_refuses_writes(self):
        with self.assertRaisesRegex(sqlite3.OperationalError, "readonly"):
            self.connect(read_only=True).execute(DEPOSIT)

    def test_forked_processes_write_through_any_node(self):
        arguments = [(self.cluster.directory, node, 25) for node in ["primary", "replica-0"] * 4]
        with multiprocessing.get_context("fork").Pool(len(arguments)) as pool:
            pool.starmap(make_deposits, arguments)
        self.assertEqual(query_balance(self.connection), 300)

    def test_token_covers_an_unfinished_cursor_after_a_later_commit(self):
        reader = self.connect(read_only=True)
        cursor = reader.execute("SELECT balance FROM accounts")
        token = reader.get_token()
        with self.connection:
            self.connection.execute(DEPOSIT)
        self.assertEqual(reader.get_token(), token)
        self.assertEqual(cursor.fetchall(), [(100,)])
        self.assertEqual(query_balance(reader), 101)

    def test_token_makes_a_lagging_replica_wait(self):
        replica = self.connect(node="replica-0", read_only=True, check_same_thread=False)
        with ThreadPoolExecutor() as pool:
            with self.cluster.stop_replay("replica-0"):
                # A commit of this process would make the first read wait too.
                with multiprocessing.get_context("fork").Pool(1) as writer:
                    token = writer.apply(make_deposits, (self.cluster.directory, "primary", 1))
                self.assertEqual(query_balance(replica), 100)
                wait = pool.submit(replica.wait_for_token, token)
                self.assertRaises(TimeoutError, wait.result, 0.2)
            wait.result()
        self.assertEqual(query_balance(replica), 101)

    def test_error_has_the_reason_and_the_code(self):
        with self.assertRaisesRegex(sqlite3.Error, r"\(porthold: .*RETURNING") as raised:
            self.connection.executescript(f"{DEPOSIT} RETURNING balance")
        self.assertEqual(raised.exception.sqlite_errorname, "SQLITE_PERM")

    def test_later_error_lacks_an_earlier_reason(self):
        with self.assertRaises(sqlite3.Error):
            sqlite3.Cursor(self.connection).execute(f"{DEPOSIT} RETURNING balance")
        self.connection.set_progress_handler(lambda: 1, 1)
        with self.assertRaisesRegex(sqlite3.OperationalError, "^interrupted$"):
            query_balance(self.connection)

    def test_failed_commit_has_the_reason(self):
        connection = self.connect(timeout=2)
        for commit in (connection.commit, lambda: connection.__exit__(None, None, None)):
            self.connection.execute(DEPOSIT)
            connection.execute(DEPOSIT)
            with self.cluster.pause_log():
                self.assertRaisesRegex(sqlite3.OperationalError, "porthold: UNKNOWN", commit)

    def test_write_gives_no_result_until_its_base_is_durable(self):
        holder = self.connect(check_same_thread=False)
        connection = self.connect(timeout=3, check_same_thread=False)
        holder.execute(DEPOSIT)
        with ThreadPoolExecutor() as pool:
            write = pool.submit(connection.execute, DEPOSIT)
            wait_until(lambda: self.cluster.get_metric("primary", "write_lock_waiters") == 1)
            with self.cluster.pause_log():
                commit = pool.submit(holder.commit)
                self.assertRaisesRegex(sqlite3.OperationalError, "not become durable", write.result)
            commit.result()
        connection.rollback()
        self.assertEqual(query_balance(self.connection), 101)

    def test_results_of_a_write_are_those_of_a_local_file(self):
        connection = self.connect()
        cursor = connection.execute("INSERT INTO accounts VALUES (7, 0), (8, 0)")
        self.assertEqual((cursor.rowcount, cursor.lastrowid, connection.total_changes), (2, 8, 2))
        connection.commit()
        connection.close()
        self.assertEqual((cursor.rowcount, cursor.lastrowid), (2, 8))

    def test_failed_fetch_has_the_reason(self):
        self.connection.execute(
            "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 5000) "
            "INSERT INTO payments SELECT randomblob(1000) FROM ids"
        )
        readers = [self.connect(node="replica-0", read_only=True, timeout=2) for _ in range(3)]
        cursors = [reader.execute("SELECT * FROM payments") for reader in readers]
        self.cluster.run_command("fault", "pause", "replica-0")
        self.addCleanup(self.cluster.run_command, "fault", "resume")
        fetches = [list, porthold.Cursor.fetchall, lambda cursor: cursor.fetchmany(5000)]
        for cursor, fetch_rows in zip(cursors, fetches):
            self.assertRaisesRegex(
                sqlite3.OperationalError, "porthold: TIMEOUT", fetch_rows, cursor
            )

    def test_returning_commits_before_its_first_row(self):
        writes = [
            (self.connection, "/* ' */ insert INTO accounts VALUES (2, 0), (3, 0), (4, 0)"),
            (
                self.connect(),
                "WITH ids(id) AS (VALUES (5), (6), (7)) INSERT INTO accounts SELECT id, 0 FROM ids",
            ),
        ]
        for index, (connection, sql) in enumerate(writes):
            first_id = 2 + 3 * index
            cursor = connection.execute(f"{sql} returning id")
            self.assertFalse(connection.in_transaction)
            last_row = self.connect().execute("SELECT max(id) FROM accounts").fetchone()
            self.assertEqual(last_row, (first_id + 2,))
            self.assertEqual(cursor.description[0][0], "id")
            self.assertEqual(cursor.fetchone(), (first_id,))
            self.assertEqual(cursor.fetchmany(), [(first_id + 1,)])
            self.assertEqual(cursor.fetchall(), [(first_id + 2,)])
            self.assertEqual(cursor.execute("SELECT 'RETURNING'").fetchall(), [("RETURNING",)])

    def test_returning_stays_in_an_implicit_transaction(self):
        connection = self.connect()
        self.assertEqual(connection.execute(f"{DEPOSIT} RETURNING balance").fetchall(), [(101,)])
        connection.rollback()
        self.assertEqual(query_balance(connection), 100)

    def test_failed_returning_leaves_no_transaction(self):
        self.connection.execute("PRAGMA foreign_keys=ON")
        for sql in ("UPDATE accounts SET balance = -1", "INSERT INTO payments VALUES (9)"):
            self.assertRaises(sqlite3.IntegrityError, self.connection.execute, f"{sql} RETURNING 1")
            self.assertFalse(self.connection.in_transaction)
        self.assertEqual(self.connection.execute("SELECT * FROM payments").fetchall(), [])

    def test_sqlalchemy_inserts_in_autocommit(self):
        engine = sqlalchemy.create_engine(
            "sqlite://",
            creator=lambda: self.connect(check_same_thread=False),
            poolclass=sqlalchemy.QueuePool,
            isolation_level="AUTOCOMMIT",
        )
        accounts = sqlalchemy.Table("accounts", sqlalchemy.MetaData(), autoload_with=engine)
        with engine.connect() as connection:
            insert = accounts.insert().values(balance=5).returning(accounts.c.id)
            self.assertEqual(connection.execute(insert).scalar_one(), 2)
        self.assertEqual(self.connection.execute("SELECT count(*) FROM accounts").fetchone(), (2,))
