"""Tests the loadable extension in the stock shell and in Python, on a real cluster."""

import json
import os
import signal
import sqlite3
import subprocess
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fixture
from fixture import LIBRARY, TIMEOUT_SECONDS, query_value

setUpModule = fixture.load_extension


class ExtensionTest(unittest.TestCase):
    def setUp(self):
        self.scratch_directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.cluster_directory = self.scratch_directory / "cluster"
        self.run_porthold("up", "--replicas", "0", "--no-primary", "--detach")
        self.addCleanup(self.run_porthold, "down")

    def run_porthold(self, command, *arguments, check=True):
        return fixture.run_porthold(command, "--dir", self.cluster_directory, *arguments, check=check)

    def get_uri(self, role):
        return f"file:bank?vfs=porthold&dir={self.cluster_directory}&role={role}"

    def connect(self, role):
        connection = sqlite3.connect(
            self.get_uri(role), uri=True, timeout=TIMEOUT_SECONDS, check_same_thread=False
        )
        self.addCleanup(connection.close)
        return connection

    def run_shell(self, uri, script):
        return fixture.run_shell(self.scratch_directory, uri, script)

    def test_shell_commits_survive_a_restart_of_the_cluster(self):
        script = "CREATE TABLE t (x); INSERT INTO t VALUES (20), (22);"
        self.assertEqual(self.run_shell(self.get_uri("primary"), script), "")
        self.run_porthold("down")
        self.run_porthold("up", "--detach")
        script = "SELECT sum(x) FROM t; PRAGMA integrity_check;"
        self.assertEqual(self.run_shell(self.get_uri("replica"), script), "42\nok")
        self.assertIn("readonly", self.run_shell(self.get_uri("replica"), "DELETE FROM t;"))
        self.assertEqual(os.listdir(self.scratch_directory), ["cluster"])

        refusal = self.run_porthold("fault", "lag", "--bytes", "1MiB", check=False)
        self.assertIn("SQLite database", refusal.stderr)
        nodes = json.loads(self.run_porthold("status", "--json").stdout)["nodes"]
        uri = f"file:bank?vfs=porthold&address={nodes[0]['admin_address']}&role=replica"
        self.assertEqual(self.run_shell(uri, "SELECT sum(x) FROM t;"), "42")

    def test_filler_is_refused_on_a_database_created_by_address(self):
        nodes = json.loads(self.run_porthold("status", "--json").stdout)["nodes"]
        uri = f"file:bank?vfs=porthold&address={nodes[0]['admin_address']}&role=primary"
        self.assertEqual(self.run_shell(uri, "CREATE TABLE t (x);"), "")
        refusal = self.run_porthold("fault", "lag", "--bytes", "1MiB", check=False)
        self.assertIn("would corrupt this SQLite database", refusal.stderr)

    def test_refused_attach_fences_nobody(self):
        primary = self.connect("primary")
        output = self.run_shell(":memory:", f"ATTACH '{self.get_uri('primary&takeover=1')}' AS bank;")
        self.assertIn("ATTACH is refused", output)
        primary.execute("CREATE TABLE t (x)")

    def test_vacuum_into_imports_a_file(self):
        script = f"CREATE TABLE t AS SELECT 42 AS x; VACUUM INTO '{self.get_uri('primary')}';"
        self.assertEqual(self.run_shell(":memory:", script), "")
        self.assertEqual(query_value(self.connect("replica"), "SELECT x FROM t"), 42)

    def test_allow_attach_is_refused_and_a_fixed_lsn_is_attached(self):
        primary = self.connect("primary")
        primary.execute("CREATE TABLE t AS SELECT 42 AS x")
        script = "ATTACH '{}' AS bank;\nSELECT x FROM t;"
        output = self.run_shell(":memory:", script.format(self.get_uri("replica&allow_attach=1")))
        self.assertRegex(output, "allow_attach=1 is not supported; .* lsn=TOKEN")
        self.assertIn("no such table: t", output)
        uri = self.get_uri(f"replica&lsn={query_value(primary, 'SELECT porthold_token()')}")
        self.assertEqual(self.run_shell(":memory:", script.format(uri)), "42")

    def run_compiled_host(self, source_name, option):
        """Compiles a C program with a SQLite that has `option`, and runs it on a replica's URI."""
        source_directory = fixture.find_sqlite_source()
        host = self.scratch_directory / "host"
        subprocess.check_call([
            "cc", f"-D{option}", "-I", source_directory, "-o", host,
            Path(__file__).with_name(source_name), source_directory / "sqlite3.c",
        ])
        return subprocess.run(
            [host, LIBRARY, self.get_uri("replica")],
            check=True, capture_output=True, text=True, timeout=TIMEOUT_SECONDS,
        )

    def test_sqlite_that_cannot_trace_is_refused(self):
        result = self.run_compiled_host("omit_trace.c", "SQLITE_OMIT_TRACE")
        self.assertRegex(result.stdout, f"^{sqlite3.SQLITE_CANTOPEN} .*SQLITE_OMIT_TRACE")

    def test_sqlite_without_virtual_tables_is_refused(self):
        result = self.run_compiled_host("omit_virtual_tables.c", "SQLITE_OMIT_VIRTUALTABLE")
        self.assertRegex(result.stdout, f"^{sqlite3.SQLITE_CANTOPEN} .*SQLITE_OMIT_VIRTUALTABLE")

    def test_compiled_in_exclusive_locking_is_refused_until_it_is_unset(self):
        result = self.run_compiled_host("exclusive_default.c", "SQLITE_DEFAULT_LOCKING_MODE=1")
        self.assertEqual(result.stdout, f"{sqlite3.SQLITE_PERM} {sqlite3.SQLITE_OK}")
        self.assertIn("locking_mode=EXCLUSIVE would keep one snapshot", result.stderr)

    def test_second_primary_is_refused_unless_it_takes_over(self):
        primary, replica = self.connect("primary"), self.connect("replica")
        primary.execute("CREATE TABLE t (x)")
        self.assertIn("already has a primary", self.run_shell(self.get_uri("primary"), ""))
        script = "INSERT INTO t VALUES (1); SELECT porthold_token();"
        token = self.run_shell(self.get_uri("primary&takeover=1"), script)
        with self.assertRaises(sqlite3.OperationalError), primary:
            primary.execute("INSERT INTO t VALUES (10)")
        query_value(replica, "SELECT porthold_wait(?)", token)
        self.assertEqual(query_value(replica, "SELECT sum(x) FROM t"), 1)

    def test_primary_opens_once_the_last_one_is_closed_or_killed(self):
        replica = self.connect("replica")
        with self.connect("primary") as primary:
            primary.execute("CREATE TABLE t (x)")
        primary.close()
        shell = fixture.start_shell(self.scratch_directory, self.get_uri("primary"))
        shell.stdin.write("INSERT INTO t VALUES (1); BEGIN; INSERT INTO t VALUES (10); SELECT 7;\n")
        shell.stdin.flush()
        first_line = shell.stdout.readline()
        shell.kill()
        shell.communicate()
        self.assertEqual(first_line, "7\n")
        with self.connect("primary") as primary:
            primary.execute("INSERT INTO t VALUES (100)")
        self.assertEqual(query_value(replica, "SELECT sum(x) FROM t"), 101)

    def start_stalled_primary(self):
        shell = self.enterContext(fixture.start_shell(self.scratch_directory, self.get_uri("primary")))
        self.addCleanup(shell.kill)
        script = "CREATE TABLE t AS SELECT 1 AS x; SELECT x FROM t;"
        self.assertEqual(fixture.run_in_shell(shell, script), "1")
        shell.send_signal(signal.SIGSTOP)
        return shell

    def test_stalled_primary_keeps_its_role(self):
        shell = self.start_stalled_primary()
        # The second open comes after the log has closed the silent connection.
        for stall_seconds in [0, 5]:
            time.sleep(stall_seconds)
            output = self.run_shell(self.get_uri("primary"), "")
            self.assertRegex(output, "already has a primary.*takeover=1")
        shell.send_signal(signal.SIGCONT)
        self.assertEqual(fixture.run_in_shell(shell, "UPDATE t SET x = 2; SELECT x FROM t;"), "2")

    def test_primary_opens_once_a_stalled_one_is_killed(self):
        shell = self.start_stalled_primary()
        time.sleep(1.2)
        shell.kill()
        self.assertEqual(self.run_shell(self.get_uri("primary"), "UPDATE t SET x = 2;"), "")

    def test_primary_that_was_replaced_during_a_stall_reads_no_old_value(self):
        shell = self.start_stalled_primary()
        time.sleep(1)
        self.assertEqual(self.run_shell(self.get_uri("primary&takeover=1"), "UPDATE t SET x = 2;"), "")
        # The query is the first thing that the process does when it resumes.
        shell.stdin.write("SELECT x FROM t;\n")
        shell.stdin.flush()
        shell.send_signal(signal.SIGCONT)
        self.assertEqual(shell.stdout.readline(), "2\n")

    def test_replaced_primary_reads_each_commit_of_its_successor(self):
        old = self.enterContext(fixture.start_shell(self.scratch_directory, self.get_uri("primary")))
        self.addCleanup(old.kill)
        self.assertEqual(fixture.run_in_shell(old, "CREATE TABLE t AS SELECT 0 AS x; SELECT x FROM t;"), "0")
        new = self.connect("primary&takeover=1")
        old_values = []
        for value in range(1, 2001):
            with new:
                new.execute("UPDATE t SET x = ?", [value])
            if (output := fixture.run_in_shell(old, "SELECT x FROM t;")) != str(value):
                old_values.append(output)
        self.assertEqual(len(old_values), 0, old_values[:5])

    def test_role_and_its_release_survive_a_restart_of_the_log(self):
        def restart_cluster():
            self.run_porthold("down")
            self.run_porthold("up", "--detach")

        shell = self.start_stalled_primary()
        restart_cluster()
        self.assertRegex(self.run_shell(self.get_uri("primary"), ""), "already has a primary.*takeover=1")
        shell.send_signal(signal.SIGCONT)
        self.assertEqual(fixture.run_in_shell(shell, "UPDATE t SET x = 2; SELECT x FROM t;"), "2")
        shell.kill()
        shell.wait()
        time.sleep(1)
        # The first open follows a crash, and the second a close.
        for value in ["3", "4"]:
            restart_cluster()
            script = "UPDATE t SET x = x + 1; SELECT x FROM t;"
            self.assertEqual(self.run_shell(self.get_uri("primary"), script), value)

    def test_interrupted_script_is_rolled_back(self):
        connection = self.connect("primary")
        connection.executescript("CREATE TABLE t AS SELECT 1000 AS x")
        connection.create_function("interrupt", 0, connection.interrupt)
        for statement in ["SAVEPOINT first", "CREATE INDEX t_x ON t (x)"]:
            script = f"UPDATE t SET x = x - 100; {statement}; SELECT interrupt(); UPDATE t SET x = x + 100"
            with self.assertRaisesRegex(sqlite3.OperationalError, "interrupted"):
                connection.execute("SELECT porthold_execute(?)", [script]).fetchall()
            self.assertFalse(connection.in_transaction)
            self.assertEqual(query_value(connection, "SELECT x FROM t"), 1000)

        script = """UPDATE t SET x = 0;
            WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id FROM ids LIMIT 200000000)
            SELECT count(*) FROM ids"""
        self.assertEqual(query_value(connection, "SELECT porthold_explain(?)", script), "group commit")
        with ThreadPoolExecutor() as executor:
            call = executor.submit(query_value, connection, "SELECT porthold_execute(?)", script)
            while not call.done():
                time.sleep(0.2)
                connection.interrupt()
        self.assertEqual(call.exception().sqlite_errorcode, sqlite3.SQLITE_INTERRUPT)
        self.assertEqual(query_value(connection, "SELECT x FROM t"), 1000)

    def test_refuses_a_uri_that_the_host_takes_for_a_file_name(self):
        script = """
import _sqlite3, ctypes, os, sqlite3, sys
host = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
SQLITE_CONFIG_URI = 17
assert host.sqlite3_shutdown() == host.sqlite3_config(SQLITE_CONFIG_URI, 0) == 0
os.chdir(sys.argv[1])
URI = "file:bank?vfs=porthold&dir=cluster&role=primary"
sqlite3.connect(URI + "&old").execute("CREATE TABLE t (x)")
fixture.load_extension()
for name in [URI, URI + "&old"]:
    try:
        sqlite3.connect(name)
    except sqlite3.OperationalError as error:
        print(error)
"""
        output = fixture.run_python(script, self.scratch_directory, capture_output=True)
        self.assertEqual(output.stdout.count("SQLITE_USE_URI=1"), 2, output)
        # Only a file that already held data remains.
        self.assertEqual(
            sorted(os.listdir(self.scratch_directory)),
            ["cluster", "file:bank?vfs=porthold&dir=cluster&role=primary&old"],
        )

    def test_threads_share_the_write_lock(self):
        self.connect("primary").executescript("CREATE TABLE t (x); INSERT INTO t VALUES (0);")

        def add_increments(connection):
            for _ in range(20):
                with connection:
                    connection.execute("UPDATE t SET x = x + 1 RETURNING x").fetchall()

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(add_increments, [self.connect("primary") for _ in range(16)]))
        self.assertEqual(self.run_shell(self.get_uri("replica"), "SELECT x FROM t;"), "320")

    def test_threads_share_commits_through_scripts(self):
        primary = self.connect("primary")
        primary.executescript("CREATE TABLE t (x CHECK (x <= 320)); INSERT INTO t VALUES (0);")
        script = "UPDATE t SET x = x + ?"

        def add_increments(connection):
            return [
                query_value(connection, "SELECT porthold_execute(?, ?)", script, 1) for _ in range(20)
            ]

        connections = [self.connect("primary") for _ in range(16)]
        with ThreadPoolExecutor(len(connections)) as pool:
            list(pool.map(add_increments, connections))
        with self.assertRaisesRegex(sqlite3.IntegrityError, "CHECK constraint failed"):
            add_increments(primary)
        for connection in [primary, *connections]:
            connection.close()
        # The queue has stopped and resigned, so another primary can open.
        script = "SELECT porthold_execute('UPDATE t SET x = x - ?', 20) > 0; SELECT x FROM t;"
        self.assertEqual(self.run_shell(self.get_uri("primary"), script), "1\n300")

    def test_scripts_follow_their_own_connection(self):
        first, second = self.connect("primary"), self.connect("primary")
        first.executescript("CREATE TABLE t (name, x CHECK (x >= 0)); INSERT INTO t VALUES ('A', 0);")

        def execute_script(connection, script):
            query_value(connection, "SELECT porthold_execute(?)", script)

        script = "UPDATE t SET x = x + 1 WHERE name LIKE 'a'"
        execute_script(first, "CREATE TEMP TABLE t (name, x)")
        with self.assertRaisesRegex(sqlite3.OperationalError, "must not contain PRAGMA"):
            execute_script(first, "PRAGMA ignore_check_constraints=1")
        self.assertEqual(query_value(second, "SELECT porthold_explain(?)", script), "group commit")
        for change_state, undo_change in [
            (lambda: second.execute("PRAGMA query_only=1"), lambda: second.execute("PRAGMA query_only=0")),
            (
                lambda: second.set_authorizer(lambda action, *_: int(action == sqlite3.SQLITE_UPDATE)),
                lambda: second.set_authorizer(None),
            ),
        ]:
            for _ in range(3):
                execute_script(second, script)
            change_state()
            with self.assertRaisesRegex(sqlite3.DatabaseError, "readonly|not authorized"):
                execute_script(second, script)
            undo_change()
        second.execute("PRAGMA case_sensitive_like=1")
        execute_script(second, script)
        self.assertEqual(query_value(second, "SELECT x FROM t"), 6)

    def test_read_only_connection_fences_nobody(self):
        primary = self.connect("primary")
        output = self.run_shell(self.get_uri("primary&takeover=1&mode=ro"), "")
        self.assertIn("takeover=1 requires a writable connection", output)
        primary.execute("CREATE TABLE t (x)")

    def test_imports_and_exports_a_file(self):
        source_path, export_path = (self.scratch_directory / name for name in ["in.db", "out.db"])
        source = sqlite3.connect(source_path)
        self.addCleanup(source.close)
        source.executescript("PRAGMA journal_mode=WAL; CREATE TABLE t AS SELECT randomblob(2e7) x;")
        primary = self.connect("primary")
        token = query_value(primary, "SELECT porthold_import(?)", str(source_path))
        primary.executescript("DELETE FROM t; VACUUM;")
        self.run_shell(self.get_uri("replica&allow_export=1"), f"SELECT porthold_export('{export_path}', {token});")
        exported = sqlite3.connect(export_path)
        self.addCleanup(exported.close)
        self.assertTrue(query_value(exported, "SELECT x FROM t") == query_value(source, "SELECT x FROM t"))

    def test_refuses_unsafe_uses(self):
        primary = self.connect("primary")
        primary.executescript("CREATE TABLE t (x)")
        with self.assertRaisesRegex(sqlite3.OperationalError, "journal_mode=OFF"):
            primary.execute("PRAGMA journal_mode=of")
        with self.assertRaisesRegex(sqlite3.OperationalError, 'not "shop"'):
            sqlite3.connect(self.get_uri("primary").replace("bank", "shop", 1), uri=True)
        primary.execute("ATTACH ? AS local", [str(self.scratch_directory / "local.db")])
        for script, reason in [
            ("INSERT INTO t VALUES (1) RETURNING x", "RETURNING"),
            ("BEGIN; INSERT INTO t VALUES (1); CREATE TABLE local.u (x); COMMIT", "several databases"),
        ]:
            with self.assertRaises(sqlite3.OperationalError):
                primary.executescript(script)
            self.assertIn(reason, query_value(primary, "SELECT porthold_last_error()"))

        if (child := os.fork()) == 0:
            try:
                primary.executescript("INSERT INTO t VALUES (1)")
            except sqlite3.OperationalError:
                os._exit(0)
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertEqual(query_value(primary, "SELECT count(*) FROM t"), 0)
