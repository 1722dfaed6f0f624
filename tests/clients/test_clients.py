"""Stock clients and the examples, against a real cluster. Started by the `run` script."""

import itertools
import json
import os
import pathlib
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import unittest
import uuid

import redis
from lossy_proxy import LossyProxy, RedirectingProxy, RefusingProxy

EXAMPLES = pathlib.Path(__file__).parents[2] / "examples"
NODE_DIRECTORY = pathlib.Path(os.environ["NODE_DIRECTORY"])
TIMEOUT_MS = 30_000
# A real one takes 4 million commits: see tests/independent/forgotten_ids.py.
EXPIRED_REPLY = b"-EXPIRED id_unix_seconds=1 is too old to check\r\n"
addresses: dict[str, str] = {}
unused_pages = itertools.count(1000)


def run_program(*arguments, check=True, **options):
    result = subprocess.run(
        list(map(str, arguments)), capture_output=True, text=True, timeout=120, **options
    )
    assert result.returncode == 0 or not check, result
    return result


def run_example(language, name, *arguments, check=True):
    if language == "python":
        return run_program(sys.executable, EXAMPLES / f"{name}.py", *arguments, check=check)
    return run_program("node", NODE_DIRECTORY / f"{name}.mjs", *arguments, check=check)


def create_payment_id(language):
    return run_example(language, "safe_payment", "--new-id").stdout.strip()


def run_ioredis(address, body):
    """Returns the result of the async function `body`, whose `client` has default settings."""
    script = f"""
        const client = new (require("ioredis"))("redis://{address}");
        (async () => {{ {body} }})()
          .then((result) => console.log(JSON.stringify(result)))
          .finally(() => client.disconnect());"""
    return json.loads(run_program("node", "-e", script, cwd=NODE_DIRECTORY).stdout)


def connect_client(address, **options):
    host, port = address.rsplit(":", 1)
    return redis.Redis(host, int(port), **options)


def commit_operations(*operations):
    with connect_client(addresses["primary"]) as client:
        return client.execute_command("TXN.COMMIT", uuid.uuid4().hex, "TIMEOUT", TIMEOUT_MS, *operations)


def setUpModule():
    directory = tempfile.mkdtemp()
    unittest.addModuleCleanup(shutil.rmtree, directory)
    porthold = os.environ["PORTHOLD"]
    run_program(porthold, "up", "--dir", directory, "--replicas", 2, "--detach")
    unittest.addModuleCleanup(run_program, porthold, "down", "--dir", directory)
    status = json.loads(run_program(porthold, "status", "--dir", directory, "--json").stdout)
    addresses.update((node["name"], node["address"]) for node in status["nodes"])


class AccountTest(unittest.TestCase):
    def setUp(self):
        self.payer, self.payee = next(unused_pages), next(unused_pages)
        commit_operations("ADD", self.payer, 0, 100)

    def build_payment(self):
        """Returns a command that moves 10."""
        operations = f"ADD {self.payer} 0 -10 ADD {self.payee} 0 10"
        return f"TXN.COMMIT {uuid.uuid4().hex} TIMEOUT {TIMEOUT_MS} {operations}".split()

    def build_read(self):
        return f"PAGE.READ TIMEOUT {TIMEOUT_MS} FORMAT I64 {self.payer} 0 8 {self.payee} 0 8".split()

    def assert_balances(self, expected, reply=None):
        with connect_client(addresses["replica-0"]) as client:
            reply = reply or client.execute_command(*self.build_read())
        self.assertEqual([int(balance) for _, balance in reply[1:]], expected)

    def assert_resent(self, proxy, lsn, commit_count=2):
        self.assertTrue(proxy.dropped_reply.startswith(b":%d\r\n" % lsn), proxy.dropped_reply)
        self.assertEqual(proxy.commit_count, commit_count)


class RedisPyTest(AccountTest):
    def test_speaks_both_protocol_versions(self):
        for protocol in (2, 3):
            with connect_client(addresses["primary"], protocol=protocol, client_name="test") as client:
                self.assertTrue(client.ping())
                self.assertEqual(client.info()["role"], "master")
                data = bytes(range(256))
                lsn = commit_operations("WRITE", self.payee, 8, data)
                reply = client.execute_command("PAGE.READ", "AT", lsn, "TIMEOUT", TIMEOUT_MS, self.payee, 8, 256)
                self.assertEqual(reply, [lsn, [lsn, data]])

    def test_runs_a_plain_pipeline_in_order(self):
        with connect_client(addresses["primary"]) as client:
            pipeline = client.pipeline(transaction=False)
            for command in (self.build_read(), self.build_payment(), self.build_payment(), self.build_read()):
                pipeline.execute_command(*command)
            before, first_lsn, second_lsn, after = pipeline.execute()
        self.assert_balances([100, 0], before)
        self.assertLess(first_lsn, second_lsn)
        self.assert_balances([80, 20], after)

    def test_commits_nothing_in_a_default_pipeline(self):
        with connect_client(addresses["primary"]) as client:
            with self.assertRaisesRegex(redis.ResponseError, "transaction=False"):
                client.pipeline().execute_command(*self.build_payment()).execute()
            self.assert_balances([100, 0], client.execute_command(*self.build_read()))

    def test_pays_once_when_the_reply_is_lost(self):
        payment = self.build_payment()
        with LossyProxy(addresses["primary"]) as proxy, connect_client(proxy.address) as client:
            if redis.VERSION[0] < 6:
                # These versions leave the resend to the application.
                self.assertRaises(redis.ConnectionError, client.execute_command, *payment)
            self.assert_resent(proxy, client.execute_command(*payment))
        self.assert_balances([90, 10])


class IoredisTest(AccountTest):
    def test_runs_a_pipeline_in_order(self):
        commands = [["call", *self.build_payment()], ["call", *self.build_read()]]
        replies = run_ioredis(addresses["primary"], f"return client.pipeline({json.dumps(commands)}).exec()")
        self.assert_balances([90, 10], replies[1][1])

    def test_commits_nothing_in_multi(self):
        body = f"return client.multi().call(...{self.build_payment()}).exec().catch((error) => error.message)"
        self.assertIn("MULTI is not supported", run_ioredis(addresses["primary"], body))
        self.assert_balances([100, 0])

    def test_pays_once_when_the_reply_is_lost(self):
        with LossyProxy(addresses["primary"]) as proxy:
            self.assert_resent(proxy, run_ioredis(proxy.address, f"return client.call(...{self.build_payment()})"))
        self.assert_balances([90, 10])

    def test_pays_once_when_the_replies_of_a_pipeline_are_lost(self):
        commands = json.dumps([["call", *self.build_payment()] for _ in range(3)])
        with LossyProxy(addresses["primary"]) as proxy:
            replies = run_ioredis(proxy.address, f"return client.pipeline({commands}).exec()")
            self.assert_resent(proxy, replies[0][1], commit_count=6)
        self.assert_balances([70, 30])


class ExampleTest(AccountTest):
    def run_payment(self, language, address, amount, payment_id=None, check=True):
        arguments = (address, payment_id or create_payment_id(language), self.payer, self.payee, amount)
        return run_example(language, "safe_payment", *arguments, check=check)

    def test_payment_survives_a_lost_reply(self):
        for language in ("python", "node"):
            with LossyProxy(addresses["primary"]) as proxy:
                self.assert_resent(proxy, int(self.run_payment(language, proxy.address, 50).stdout))
        self.assert_balances([0, 100])

    def test_payment_leaves_an_isolated_primary(self):
        for language in ("python", "node"):
            with (
                LossyProxy(addresses["primary"], commit_reply=b"-UNKNOWN no log node answered\r\n") as isolated,
                RedirectingProxy(addresses["replica-0"], isolated.address) as replica,
            ):
                self.run_payment(language, replica.address, 50)
            self.assertEqual(isolated.commit_count, 1)
        self.assert_balances([0, 100])

    def test_payment_leaves_a_paused_primary(self):
        with socket.create_server(("127.0.0.1", 0)) as paused:
            for language in ("python", "node"):
                with RedirectingProxy(addresses["replica-0"], f"127.0.0.1:{paused.getsockname()[1]}") as replica:
                    self.run_payment(language, replica.address, 50)
        self.assert_balances([0, 100])

    def test_payment_backs_off_from_an_overloaded_primary(self):
        for language in ("python", "node"):
            with RefusingProxy(addresses["primary"], refusal_count=5, retry_after_ms=100) as proxy:
                self.run_payment(language, proxy.address, 50)
            intervals = [end - start for start, end in itertools.pairwise(proxy.connection_times)]
            self.assertEqual(len(intervals), 5)
            self.assertGreaterEqual(min(intervals), 0.1)
            self.assertGreaterEqual(intervals[-1], 0.4)
        self.assert_balances([0, 100])

    def test_payment_refuses_an_overdraft(self):
        for language in ("python", "node"):
            result = self.run_payment(language, addresses["primary"], 101, check=False)
            self.assertEqual((result.returncode, result.stderr), (1, "insufficient funds\n"))
        self.assert_balances([100, 0])

    def test_new_id_is_a_unique_uuid_v7_of_the_current_time(self):
        for language in ("python", "node"):
            start_ms = time.time_ns() // 1_000_000
            text = create_payment_id(language)
            parsed = uuid.UUID(text)
            self.assertEqual((str(parsed), parsed.version, parsed.variant), (text, 7, uuid.RFC_4122))
            self.assertTrue(start_ms <= parsed.int >> 80 <= time.time_ns() // 1_000_000, text)
            self.assertNotEqual(text[14:], create_payment_id(language)[14:])

    def test_payment_runs_once_for_an_id_in_either_language(self):
        for payment_id in (create_payment_id("python"), create_payment_id("node"), uuid.uuid4().hex):
            results = [self.run_payment(name, addresses["primary"], 10, payment_id) for name in ("python", "node")]
            self.assertEqual(int(results[0].stdout), int(results[1].stdout))
        self.assert_balances([70, 30])

    def test_refused_payment_stays_refused_after_a_deposit(self):
        for language in ("python", "node"):
            payment_id = create_payment_id(language)
            for deposit in (0, 50):
                commit_operations("ADD", self.payer, 0, deposit)
                result = self.run_payment(language, addresses["primary"], 150, payment_id, check=False)
                self.assertEqual((result.returncode, result.stderr), (1, "insufficient funds\n"))
            self.run_payment(language, addresses["primary"], 150)
            commit_operations("ADD", self.payer, 0, 100)
        self.assert_balances([100, 300])

    def test_expired_payment_is_reported_and_not_resent(self):
        for language in ("python", "node"):
            with LossyProxy(addresses["primary"], commit_reply=EXPIRED_REPLY) as proxy:
                result = self.run_payment(language, proxy.address, 10, check=False)
            self.assertEqual((result.returncode, result.stderr), (1, "expired: the outcome is unknown\n"))
            self.assertEqual(proxy.commit_count, 1)
        self.assert_balances([100, 0])

    def test_session_sees_its_payment_on_every_replica(self):
        directory = next(unused_pages)
        commit_operations("ADD", directory, 0, self.payer, "ADD", directory, 8, self.payee)
        replicas = addresses["replica-0"], addresses["replica-1"]
        for language, expected in (("python", [70, 30]), ("node", [40, 60])):
            token = int(self.run_payment(language, replicas[0], 30).stdout)
            output = run_example(language, "dashboard_session", token, directory, *replicas).stdout
            first, second = map(json.loads, output.splitlines())
            self.assertEqual([first["balances"], second["balances"]], [expected, expected])
            self.assertTrue(token <= first["token"] <= second["token"])


class RestoreTest(unittest.TestCase):
    """Has a cluster of its own, whose disks it copies back."""

    def run_porthold(self, *arguments):
        return run_program(os.environ["PORTHOLD"], *arguments, cwd=self.directory).stdout

    def start_cluster(self, *options):
        self.run_porthold("up", "--detach", *options)
        nodes = json.loads(self.run_porthold("status", "--json"))["nodes"]
        return next(node["address"] for node in nodes if node["name"] == "primary")

    def test_session_that_saw_lost_commits_never_reads_an_older_balance(self):
        self.directory = pathlib.Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.directory)
        data, copy = self.directory / "porthold-data", self.directory / "copy"
        address = self.start_cluster("--replicas", 0, "--copies", 1)
        self.addCleanup(self.run_porthold, "down")
        directory_page, payer, payee = 1, 2, 3

        def commit_operations(operations):
            with connect_client(address) as client:
                return client.execute_command(*f"TXN.COMMIT {uuid.uuid4()} TIMEOUT {TIMEOUT_MS} {operations}".split())

        def run_payment(language, token):
            arguments = (address, create_payment_id(language), payer, payee, 1, token)
            return run_example(language, "safe_payment", *arguments, check=False)

        def run_query(language, token):
            return run_example(language, "dashboard_session", token, directory_page, address, check=False)

        kept_token = commit_operations(f"ADD {directory_page} 0 {payer} ADD {directory_page} 8 {payee} ADD {payer} 0 100")
        self.run_porthold("down")
        run_program("cp", "-a", data, copy)
        address = self.start_cluster()
        lost_token = commit_operations(f"ADD {payer} 0 900")
        self.assertEqual(json.loads(run_query("python", lost_token).stdout)["balances"], [1000, 0])
        self.run_porthold("down")
        shutil.rmtree(data)
        copy.rename(data)
        self.run_porthold("new-incarnation", data / "log-0")
        self.run_porthold("mark-restored", *data.glob("log-[0-9]"))
        address = self.start_cluster()

        for language, expected in (("python", [99, 1]), ("node", [98, 2])):
            payment = run_payment(language, lost_token)
            self.assertEqual((payment.returncode, payment.stdout), (1, ""))
            self.assertIn("session lost", payment.stderr)
            query = run_query(language, lost_token)
            self.assertEqual((query.returncode, query.stdout), (1, ""))
            self.assertIn("TOOOLD", query.stderr)
            token = int(run_payment(language, kept_token).stdout)
            self.assertEqual(json.loads(run_query(language, token).stdout)["balances"], expected)


@unittest.skipUnless(shutil.which("redis-benchmark"), "the Redis command-line tools are not installed")
class CommandLineTest(AccountTest):
    def run_tool(self, name, *arguments, **options):
        port = addresses["primary"].rsplit(":", 1)[1]
        return run_program(name, "-h", "127.0.0.1", "-p", port, *arguments, **options)

    def test_redis_cli_reads_and_pipes(self):
        script = " ".join(self.build_payment()) + "\r\n"
        self.assertIn("errors: 0, replies: 1", self.run_tool("redis-cli", "--pipe", input=script).stdout)
        for options in ([], ["-3"]):
            lines = self.run_tool("redis-cli", *options, *self.build_read()).stdout.split()
            self.assertEqual(lines[2::2], ["90", "10"])

    def test_redis_benchmark_runs_without_warnings(self):
        read = f"-r 100 -P 8 PAGE.READ MIN 0 TIMEOUT {TIMEOUT_MS} __rand_int__ 0 64"
        for arguments in ("-t ping", read):
            result = self.run_tool("redis-benchmark", "-q", "-n", 2000, *arguments.split())
            self.assertIn("requests per second", result.stdout)
            self.assertEqual(result.stderr, "")


if __name__ == "__main__":
    unittest.main()
