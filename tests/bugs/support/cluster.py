"""The cluster fixture of every bug script, and its RESP client. Standard library only."""

import collections
import contextlib
import glob
import json
import os
import random
import re
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.request
import uuid
from pathlib import Path

from network import Network, get_host

BINARY = os.environ["PORTHOLD_BIN"]
PAGE_SIZE = 8192
Endpoint = collections.namedtuple("Endpoint", "host port token tls_context")
recent_base_ports = collections.deque(maxlen=16)


class ReplyError(str):
    """A RESP error reply."""

    @property
    def kind(self):
        return self.split(" ", 1)[0]


def encode_command(arguments):
    parts = [b"*%d\r\n" % len(arguments)]
    for argument in arguments:
        if not isinstance(argument, bytes):
            argument = str(argument).encode()
        parts.append(b"$%d\r\n%b\r\n" % (len(argument), argument))
    return b"".join(parts)


def create_uuid7(generator, unix_seconds=None):
    unix_ms = int((time.time() if unix_seconds is None else unix_seconds) * 1000)
    return str(
        uuid.UUID(
            int=unix_ms << 80
            | 7 << 76
            | generator.getrandbits(12) << 64
            | 2 << 62
            | generator.getrandbits(62)
        )
    )


class Connection:
    def __init__(self, endpoint, timeout=15):
        self.socket = socket.create_connection(endpoint[:2], timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if endpoint.tls_context:
            self.socket = endpoint.tls_context.wrap_socket(
                self.socket, server_hostname=endpoint.host
            )
        self.input = self.socket.makefile("rb", 1 << 16)
        if endpoint.token and (reply := self.call("AUTH", endpoint.token)) != "OK":
            raise ConnectionError(f"AUTH failed: reply={reply}")

    def send_commands(self, commands):
        self.socket.sendall(b"".join(map(encode_command, commands)))

    def read_reply(self):
        line = self.input.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("connection closed")
        marker, body = line[0], line[1:-2]
        if marker == 58:
            return int(body)
        if marker == 36:
            data = self.input.read(int(body) + 2)
            if len(data) != int(body) + 2:
                raise ConnectionError("connection closed inside a bulk string")
            return data[:-2]
        if marker == 42:
            return [self.read_reply() for _ in range(int(body))]
        if marker == 45:
            return ReplyError(body.decode(errors="replace"))
        assert marker == 43, f"malformed reply line={line[:80]!r}"
        return body.decode()

    def call(self, *arguments):
        self.send_commands([arguments])
        return self.read_reply()

    def check_call(self, *arguments):
        """Like `call`, but raises for an error reply."""
        reply = self.call(*arguments)
        assert not isinstance(reply, ReplyError), f"command={arguments[0]} {reply=}"
        return reply

    def close(self):
        self.input.close()
        self.socket.close()


def find_base_port():
    """Returns the first of 100 free ports below the range that `porthold up` allocates from."""
    generator = random.SystemRandom()
    while True:
        base_port = generator.randrange(2200, 6900, 100)
        # A cluster that has not started yet has bound none of its ports.
        if base_port in recent_base_ports:
            continue
        try:
            for port in range(base_port, base_port + 100):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            recent_base_ports.append(base_port)
            return base_port
        except OSError:
            pass


def wait_until(predicate, timeout, interval=0.05):
    """Returns the seconds until `predicate` held, or None after `timeout` seconds."""
    start = time.monotonic()
    while time.monotonic() - start < timeout:
        if predicate():
            return time.monotonic() - start
        time.sleep(interval)
    return None


def pause_process(process):
    """Sends SIGSTOP, and waits for every thread: the others run until one has handled the signal."""
    process.send_signal(signal.SIGSTOP)

    def has_stopped():
        flags = os.WSTOPPED | os.WEXITED | os.WNOWAIT | os.WNOHANG
        try:
            return os.waitid(os.P_PID, process.pid, flags) is not None
        except ChildProcessError:
            return True

    assert wait_until(has_stopped, 60, 0.001) is not None, f"pid={process.pid} did not stop"


def create_host_options(options):
    """Returns the options of `porthold init` that give each node of `options` its own host."""
    host_counts = {
        "--primary-host": 1,
        "--replica-hosts": options[options.index("--replicas") + 1],
        "--log-hosts": 3,
        "--page-hosts": 2 * options[options.index("--shards") + 1],
    }
    hosts = map(get_host, range(250))
    host_options = []
    for name, host_count in host_counts.items():
        if host_count:
            host_options += [name, ",".join(next(hosts) for _ in range(host_count))]
    return host_options


class Cluster:
    """A cluster in a temporary directory, which the end of a `with` block stops and deletes.

    By default `options` go to `porthold init`, and no node runs until `create` or `start_node`.
    With `has_network`, each node gets its own network namespace, and `options` must include
    --replicas and --shards. With `is_supervised`, `options` go to `porthold up`, whose supervisor
    runs the nodes at once: stop and start those with the `fault` command.
    """

    def __init__(
        self, *options, all_candidates=False, keep_logs=None, has_network=False, is_supervised=False
    ):
        self.directory = tempfile.mkdtemp(prefix="cluster-", dir=os.environ.get("STRESS_DIRECTORY"))
        self.file = f"{self.directory}/cluster.toml"
        self.keep_logs = keep_logs
        self.is_supervised = is_supervised
        self.processes = {}
        self.prefixes = {}
        self.network = None
        self.membership_lock = threading.Lock()
        if has_network:
            options = (*options, *create_host_options(options))
        if is_supervised:
            self.check_command("up", "--detach", *options)
        else:
            self.check_command("init", "--base-port", find_base_port(), *options)
        if all_candidates:
            text = Path(self.file).read_text()
            candidate_role = 'role = "primary"\ncandidate = true'
            Path(self.file).write_text(text.replace('role = "primary"', candidate_role))
        if "credentials" in tomllib.loads(Path(self.file).read_text()):
            self.check_command("credentials")
        self.load_file()
        if has_network:
            hosts = {name: endpoint.host for name, endpoint in self.endpoints.items()}
            self.network = Network(hosts)
            self.prefixes = self.network.prefixes

    def load_file(self):
        """Reads the nodes and the credentials from the cluster file. Call it after changing that."""
        self.full_text = Path(self.file).read_text()
        self.config = tomllib.loads(self.full_text)
        self.nodes = {node["name"]: node for node in self.config["node"]}
        self.members = list(self.nodes)
        self.computes = [name for name in self.nodes if name.startswith(("primary", "replica"))]
        self.logs = [name for name in self.nodes if name.startswith("log")]
        self.pages = [name for name in self.nodes if name.startswith("page")]
        self.token = None
        self.tls_context = None
        if "credentials" in self.config:
            credentials_directory = Path(self.directory, self.config["credentials"])
            self.token = (credentials_directory / "read-write.token").read_text().strip()
            if self.config.get("tls", True):
                authority_path = credentials_directory / "ca.crt"
                self.tls_context = ssl.create_default_context(cafile=authority_path)
        handlers = [urllib.request.ProxyHandler({})]
        if self.tls_context:
            handlers.append(urllib.request.HTTPSHandler(context=self.tls_context))
        self.http = urllib.request.build_opener(*handlers)
        self.ports = {}
        self.endpoints = {}
        for name, node in self.nodes.items():
            host, port = node["address"].rsplit(":", 1)
            self.ports[name] = int(port)
            self.endpoints[name] = Endpoint(host, int(port), self.token, self.tls_context)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.destroy()

    def create(self):
        for name in self.nodes:
            self.start_node(name, "--create")
        assert self.wait_ready(60) is not None, f"nodes not ready: {self.list_unready()}"
        assert wait_until(self.find_primary, 30) is not None, "no primary"
        return self

    def set_membership(self, name, is_member):
        """Deletes the table of node `name` from the cluster file, or appends it."""
        with self.membership_lock:
            self.members = [member for member in self.members if member != name] + [
                name
            ] * is_member
            header, *tables = self.full_text.split("[[node]]")
            tables = dict(zip(self.nodes, tables))
            with open(f"{self.file}.new", "w") as file:
                file.write(
                    "[[node]]".join([header] + [tables[member] + "\n" for member in self.members])
                )
            os.rename(f"{self.file}.new", self.file)

    def start_node(self, name, *options, cluster_file=None):
        command = [BINARY, "node", "--cluster", cluster_file or self.file, name, "--allow-faults"]
        with open(f"{self.directory}/{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                [*self.prefixes.get(name, []), *command, *options],
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
            )

    def kill_node(self, name, signal_number=signal.SIGKILL):
        process = self.processes.pop(name, None)
        if process:
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
            return process.wait()

    def signal_node(self, name, signal_number):
        if process := self.processes.get(name):
            if signal_number == signal.SIGSTOP:
                pause_process(process)
            else:
                process.send_signal(signal_number)

    def get_admin(self, name, path, timeout=1):
        try:
            headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
            request = urllib.request.Request(
                f"{'https' if self.tls_context else 'http'}://{self.nodes[name]['admin_address']}{path}",
                headers=headers,
            )
            with self.http.open(request, timeout=timeout) as reply:
                return reply.read().decode() or "ok"
        except Exception:
            return None

    def get_metrics(self, name, timeout=3):
        lines = (self.get_admin(name, "/metrics", timeout) or "").splitlines()
        pairs = [line.rsplit(" ", 1) for line in lines if line.startswith("porthold_")]
        return {re.sub(r"\{.*", "", key[9:]): float(value) for key, value in pairs}

    def get_memory_mib(self, name):
        text = open(f"/proc/{self.processes[name].pid}/status").read()
        return {
            key: int(value) >> 10
            for key, value in re.findall(r"(VmRSS|VmHWM|RssAnon|RssShmem):\s+(\d+)", text)
        }

    def list_unready(self):
        return [name for name in self.nodes if not self.get_admin(name, "/ready")]

    def wait_ready(self, timeout):
        return wait_until(lambda: not self.list_unready(), timeout)

    def find_primary(self):
        return next((name for name in self.computes if self.get_admin(name, "/primary", 0.3)), None)

    def find_log_leader(self):
        return next(
            (name for name in self.logs if self.get_metrics(name, 0.3).get("log_is_leader")), None
        )

    def connect(self, name, timeout=15):
        return Connection(self.endpoints[name], timeout)

    def try_call(self, name, *arguments, timeout=10):
        """Sends one command on a new connection. A connection error is a reply of kind CONNECTION."""
        try:
            with contextlib.closing(self.connect(name, timeout)) as connection:
                return connection.call(*arguments)
        except OSError as error:
            return ReplyError(f"CONNECTION {error}")

    def run_binary(self, arguments, timeout):
        location = ["--dir", self.directory] if self.is_supervised else ["--cluster", self.file]
        command = [BINARY, *map(str, arguments), *location]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout)

    def run_command(self, *arguments, timeout=30):
        """Returns the exit status of a `porthold` command, or None after `timeout`, and its output."""
        try:
            result = self.run_binary(arguments, timeout)
            return result.returncode, (result.stdout + result.stderr).strip()
        except subprocess.TimeoutExpired:
            return None, f"no exit after timeout={timeout}"

    def check_command(self, *arguments, timeout=120):
        """Like `run_command`, but raises unless the command succeeds."""
        status, output = self.run_command(*arguments, timeout=timeout)
        assert status == 0, f"{arguments=} {status=}: {output}"

    def get_states(self):
        """Returns the state that `porthold status` shows for each node."""
        statuses = json.loads(self.run_binary(["status", "--json"], 60).stdout)["nodes"]
        return {status["name"]: status["state"] for status in statuses}

    def is_running(self):
        return set(self.get_states().values()) == {"running"}

    def list_shared_files(self, name="*"):
        return glob.glob(f"/dev/shm/porthold-{self.config['database']}-*-{name}")

    def search_logs(self, pattern):
        return [
            f"{os.path.basename(path)}: {line.strip()[:300]}"
            for path in sorted(glob.glob(f"{self.directory}/*.log"))
            for line in open(path, errors="replace")
            if re.search(pattern, line)
        ]

    def destroy(self):
        if self.is_supervised:
            self.check_command("down")
        for name in list(self.processes):
            self.kill_node(name)
        for path in self.list_shared_files():
            os.unlink(path)
        if self.network:
            self.network.destroy()
        if self.keep_logs:
            os.makedirs(self.keep_logs, exist_ok=True)
            for path in glob.glob(f"{self.directory}/*.log") + [self.file]:
                shutil.copy(path, self.keep_logs)
        shutil.rmtree(self.directory, ignore_errors=True)
