"""Clusters and servers for the tests. The environment variable PORTHOLD_BIN names the binary."""

import contextlib
import http.cookiejar
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.parse
import urllib.request
from pathlib import Path

EXAMPLE_DIRECTORY = Path(__file__).parents[1] / "example"
TIMEOUT_SECONDS = 120
HTTP_HANDLER = urllib.request.ProxyHandler({})


def wait_until(predicate):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, f"timeout after seconds={TIMEOUT_SECONDS}"
        time.sleep(0.02)


def run_program(*command, **options):
    """Returns the output of a command that must succeed."""
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, **options
    )
    assert result.returncode == 0, f"{command=}: {result.stdout}{result.stderr}"
    return result.stdout


class Cluster:
    """A cluster of `porthold up`, in a directory whose name has the special characters of a URI."""

    def __init__(self, *options):
        self.options = options

    def __enter__(self):
        self.temporary_directory = tempfile.TemporaryDirectory()
        self.directory = Path(self.temporary_directory.name, "a b&role=replica?%41#é")
        self.run_command("up", "--detach", *self.options)
        return self

    def __exit__(self, *_):
        self.run_command("down")
        self.temporary_directory.cleanup()

    def run_command(self, *arguments):
        return run_program(os.environ["PORTHOLD_BIN"], *arguments, "--dir", self.directory)

    def mark_restored(self):
        steps = [("new-incarnation", 0), *(("mark-restored", index) for index in range(3))]
        for command, index in steps:
            arguments = [
                self.directory / f"log-{index}",
                "--cluster",
                self.directory / "cluster.toml",
            ]
            run_program(os.environ["PORTHOLD_BIN"], command, *arguments)

    @contextlib.contextmanager
    def pause_log(self):
        self.run_command("fault", "pause", "log-*")
        try:
            yield
        finally:
            self.run_command("fault", "resume")

    @contextlib.contextmanager
    def stop_replay(self, node):
        self.run_command("fault", "lag", node)
        try:
            yield
        finally:
            self.run_command("fault", "lag", node, "--bytes", "0")

    def count_fetches(self, node):
        return self.get_metric(node, "cache_fetches_total")

    def get_metric(self, node, name):
        """Returns None if the node omits the metric, as it does for the lock while that is busy."""
        nodes = tomllib.loads((self.directory / "cluster.toml").read_text())["node"]
        address = next(table["admin_address"] for table in nodes if table["name"] == node)
        with urllib.request.build_opener(HTTP_HANDLER).open(f"http://{address}/metrics") as reply:
            text = reply.read().decode()
        match = re.search(rf"^porthold_{name}\S* (\S+)", text, re.MULTILINE)
        return float(match[1]) if match else None

    def create_environment(self, node=None):
        """Returns the environment of the example."""
        environment = {**os.environ, "PORTHOLD_CLUSTER": str(self.directory)}
        return environment | ({"PORTHOLD_NODE": node} if node else {})

    def run_manage(self, *arguments, node=None):
        environment = self.create_environment(node)
        command = [sys.executable, "manage.py", *arguments]
        return run_program(*command, cwd=EXAMPLE_DIRECTORY, env=environment)


class Server:
    """gunicorn, serving the example through the compute `node`."""

    def __init__(self, cluster, node, *options):
        self.environment = cluster.create_environment(node)
        self.options = options

    def __enter__(self):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            command = [sys.executable, "-m", "gunicorn", "--bind", f"fd://{listener.fileno()}"]
            self.process = subprocess.Popen(
                [*command, "--log-level", "warning", *self.options, "bank.wsgi"],
                cwd=EXAMPLE_DIRECTORY,
                env=self.environment,
                pass_fds=[listener.fileno()],
            )
        return self

    def __exit__(self, *_):
        self.process.terminate()
        self.process.wait(TIMEOUT_SECONDS)

    def list_workers(self):
        pid = self.process.pid
        return set(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


class Client:
    """An HTTP client that keeps its cookies."""

    def __init__(self):
        self.cookies = http.cookiejar.CookieJar()
        cookie_handler = urllib.request.HTTPCookieProcessor(self.cookies)
        self.opener = urllib.request.build_opener(HTTP_HANDLER, cookie_handler)

    def send_request(self, server, path, **fields):
        """Sends a POST if there are `fields`, and returns the decoded reply."""
        data = urllib.parse.urlencode(fields).encode() or None
        with self.opener.open(f"{server.url}/{path}", data, TIMEOUT_SECONDS) as reply:
            return json.load(reply)

    def create_account(self, server, balance):
        return self.send_request(server, "accounts", name="O'Brien", balance=balance)["id"]

    def read_balance(self, server, account_id):
        return self.send_request(server, f"accounts/{account_id}")["balance"]

    def make_payment(self, server, reference, payer_id, payee_id, amount=1):
        fields = {"payer_id": payer_id, "payee_id": payee_id, "amount": amount}
        return self.send_request(server, "payments", reference=reference, **fields)["id"]
