"""Runs the example under gunicorn, with one server on each replica."""

import contextlib
import os
import shutil
import signal
import unittest
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import porthold
from fixture import TIMEOUT_SECONDS, Client, Cluster, Server, wait_until


class ExampleTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        options = ["--replicas", "2", "--candidates", "2", "--set", "max_staleness=30s"]
        cls.cluster = cls.enterClassContext(Cluster(*options))
        cls.cluster.run_manage("migrate")

    def start_server(self, node, *options):
        return self.enterContext(Server(self.cluster, node, *options))

    def connect(self):
        connection = porthold.connect("bank", self.cluster.directory, timeout=TIMEOUT_SECONDS)
        return self.enterContext(contextlib.closing(connection))

    def test_clients_read_their_payments_on_the_other_replica(self):
        servers = [
            self.start_server("replica-0", "--workers", "4"),
            self.start_server("replica-1", "--workers", "2", "--threads", "2", "--preload"),
        ]
        payee_id = Client().create_account(servers[0], 0)

        def run_client(client_index):
            client = Client()
            payer_id = client.create_account(servers[0], 20)
            for index in range(20):
                for _ in range(2):
                    client.make_payment(
                        servers[index % 2], f"{client_index}-{index}", payer_id, payee_id
                    )
                self.assertEqual(client.read_balance(servers[1 - index % 2], payer_id), 19 - index)
            with self.assertRaisesRegex(urllib.error.HTTPError, "409"):
                client.make_payment(servers[0], f"{client_index}-overdraft", payer_id, payee_id)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(run_client, range(8)))
        sql = "SELECT balance FROM bank_account WHERE id = ?"
        self.assertEqual(self.connect().execute(sql, [payee_id]).fetchall(), [(160,)])

    def test_only_a_session_that_saw_a_payment_waits_for_a_lagging_replica(self):
        current = self.start_server("replica-0")
        lagging = self.start_server("replica-1", "--workers", "1")
        writer, reader, stranger = Client(), Client(), Client()
        payer_id, payee_id = (writer.create_account(current, 10) for _ in range(2))
        for client, balance in [(writer, 10), (reader, 9)]:
            self.assertEqual(writer.read_balance(lagging, payer_id), balance)
            with ThreadPoolExecutor() as pool:
                with self.cluster.stop_replay("replica-1"):
                    writer.make_payment(current, f"lag-{balance}", payer_id, payee_id)
                    if client is reader:
                        self.assertEqual(reader.read_balance(current, payer_id), balance - 1)
                    self.assertEqual(stranger.read_balance(lagging, payer_id), balance)
                    read = pool.submit(client.read_balance, lagging, payer_id)
                    self.assertRaises(TimeoutError, read.result, 0.3)
                self.assertEqual(read.result(), balance - 1)

    def test_forged_token_is_ignored(self):
        server, client = self.start_server(None), Client()
        account_id = client.create_account(server, 5)
        for cookie in client.cookies:
            cookie.value = "9999999" + cookie.value
        self.assertGreater(len(client.cookies), 0)
        self.assertEqual(client.read_balance(server, account_id), 5)

    def test_workers_follow_a_change_of_the_primary(self):
        server, client = self.start_server("replica-1", "--workers", "2"), Client()
        payer_id, payee_id = (client.create_account(server, 10) for _ in range(2))
        for index, node in enumerate(["replica-0", "replica-1", "primary"]):
            self.cluster.run_command("promote", node)
            client.make_payment(server, f"promote-{node}", payer_id, payee_id)
            self.assertEqual(client.read_balance(server, payer_id), 9 - index)

    def test_connection_per_request_keeps_the_cache_and_leaks_nothing(self):
        server, client = self.start_server("replica-0", "--workers", "1"), Client()
        payer_id, payee_id = (client.create_account(server, 10) for _ in range(2))
        (worker_pid,) = server.list_workers()

        def send_requests(request_count):
            """Returns the node's fetches, and the worker's descriptors, threads and MiB."""
            # A repeated payment only reads, on a connection that Django closes after the request.
            for _ in range(request_count):
                client.make_payment(server, "per-request", payer_id, payee_id)
            resident_pages = int(Path(f"/proc/{worker_pid}/statm").read_text().split()[1])
            return (
                self.cluster.count_fetches("replica-0"),
                len(os.listdir(f"/proc/{worker_pid}/fd")),
                len(os.listdir(f"/proc/{worker_pid}/task")),
                resident_pages * os.sysconf("SC_PAGE_SIZE") >> 20,
            )

        before = send_requests(20)
        after = send_requests(300)
        fetch_count, descriptor_count, thread_count, mib = (
            end - start for start, end in zip(before, after)
        )
        self.assertLess(fetch_count, 30)
        self.assertLessEqual(max(descriptor_count, thread_count), 20)
        self.assertLessEqual(mib, 100)

    def test_gunicorn_reload_keeps_the_writers_running(self):
        # At this level, a worker logs each request as it starts.
        log_path = self.cluster.directory / "gunicorn.log"
        server = self.start_server("primary", "--log-level", "debug", "--log-file", log_path)
        client = Client()
        payer_id, payee_id = (client.create_account(server, 10) for _ in range(2))
        (old_pid,) = server.list_workers()
        with ThreadPoolExecutor() as pool:
            # The write lock keeps the old worker's request in flight until the new worker runs.
            with self.connect() as blocker:
                blocker.execute("BEGIN IMMEDIATE")
                old_payment = pool.submit(client.make_payment, server, "old", payer_id, payee_id)
                wait_until(lambda: "POST /payments" in log_path.read_text())
                server.process.send_signal(signal.SIGHUP)
                wait_until(lambda: server.list_workers() - {old_pid})
                self.assertEqual(client.read_balance(server, payer_id), 10)
                self.assertFalse(old_payment.done())
            old_payment.result()
        wait_until(lambda: old_pid not in server.list_workers())
        client.make_payment(server, "new", payer_id, payee_id)
        self.assertEqual(client.read_balance(server, payer_id), 8)
        self.assertIsNone(server.process.poll())

    def test_a_write_is_visible_through_another_nodes_alias(self):
        script = """
from django.db import OperationalError, connections
from bank.models import Account
import os, subprocess
connections["replica"].settings_dict["OPTIONS"].update(node="replica-1", timeout=2)
fault = [os.environ["PORTHOLD_BIN"], "fault", "lag", "replica-1", "--dir", os.environ["PORTHOLD_CLUSTER"]]
Account.objects.count()
subprocess.run(fault, check=True)
try:
    account = Account.objects.create(name="alias", balance=7)
    Account.objects.count()
except OperationalError as error:
    print(error)
finally:
    subprocess.run([*fault, "--bytes", "0"], check=True)
print("balance", Account.objects.get(id=account.id).balance)
"""
        output = self.cluster.run_manage("shell", "-c", script, node="replica-0")
        self.assertRegex(output, r"(?s)porthold: TIMEOUT.*balance 7")

    def test_management_commands(self):
        self.cluster.run_manage("makemigrations", "--check")
        sql = "SELECT name FROM django_migrations"
        self.assertEqual(self.cluster.run_manage("dbshell", "--", sql), "0001_initial\n")

    def test_the_examples_own_tests_leave_the_cluster_unchanged(self):
        connection = self.connect()
        rows = connection.execute("SELECT * FROM bank_account").fetchall()
        self.assertIn("Found 2 test(s)", self.cluster.run_manage("test"))
        self.assertEqual(connection.execute("SELECT * FROM bank_account").fetchall(), rows)


class FailureTest(unittest.TestCase):
    def test_default_node_changes_after_the_primary_is_killed(self):
        cluster = self.enterContext(Cluster("--replicas", "1", "--candidates", "1"))
        cluster.run_manage("migrate")
        server, client = self.enterContext(Server(cluster, None)), Client()
        payer_id, payee_id = (client.create_account(server, 10) for _ in range(2))
        self.assertEqual(client.read_balance(server, payer_id), 10)
        cluster.run_command("fault", "kill", "primary")
        client.make_payment(server, "after-kill", payer_id, payee_id)
        self.assertEqual(client.read_balance(server, payer_id), 9)

    def test_session_that_saw_a_lost_payment_is_told_once(self):
        cluster = self.enterContext(Cluster("--replicas", "1"))
        cluster.run_manage("migrate")
        server, client = self.enterContext(Server(cluster, "replica-0")), Client()
        payer_id, payee_id = (client.create_account(server, 10) for _ in range(2))
        backup_directory = cluster.directory.with_name("backup")
        cluster.run_command("down")
        shutil.copytree(cluster.directory, backup_directory)
        cluster.run_command("up", "--detach")
        client.make_payment(server, "lost", payer_id, payee_id)
        self.assertEqual(client.read_balance(server, payer_id), 9)

        cluster.run_command("down")
        shutil.rmtree(cluster.directory)
        backup_directory.rename(cluster.directory)
        cluster.mark_restored()
        cluster.run_command("up", "--detach")
        self.assertEqual(Client().read_balance(server, payer_id), 10)
        with self.assertRaisesRegex(urllib.error.HTTPError, "500"):
            client.read_balance(server, payer_id)
        self.assertEqual(client.read_balance(server, payer_id), 10)
