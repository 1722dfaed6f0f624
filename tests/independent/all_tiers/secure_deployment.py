"""A cluster with TLS and every cache tier, with each node in a network namespace of its own."""

import http.client
import json
import signal
import ssl
import subprocess
import threading
from collections import Counter, defaultdict
from contextlib import suppress

from client import Client, Cluster
from deployment import LOG_NAMES, wait_until
from network import Network, get_host

REPLICA_NAMES = tuple(f"replica-{index}" for index in range(8))
COMPUTE_NAMES = "primary", *REPLICA_NAMES
PAGE_NAMES = "page-0", "page-1", "page-2", "page-3"
NODE_NAMES = *COMPUTE_NAMES, *LOG_NAMES, *PAGE_NAMES
CLIENT_NAME, CLIENT_HOST = "client", "10.77.0.1"
RETENTION_SECONDS = 6
MAX_STALENESS_SECONDS = 2
READY_TIMEOUT_SECONDS = 90
EXIT_TIMEOUT_SECONDS = 20
OPTIONS = f"""
    --replicas {len(REPLICA_NAMES)} --candidates 2 --shards 2 --cache-size 4MiB --log-memory 4MiB
    --retention {RETENTION_SECONDS}s --set max_staleness={MAX_STALENESS_SECONDS}s
    --set log_retention=15s --set handover_timeout=1s --fetch-delay 1ms..5ms
    --set ssd_cache_size=16MiB --set ssd_record_memory=128KiB --log-append-delay 0ms..4ms
""".split()


class SecureDeployment:
    def __init__(self, binary, directory, settings):
        self.binary, self.directory = binary, directory
        self.cluster_file = directory / "cluster.toml"
        hosts = {name: get_host(index) for index, name in enumerate(NODE_NAMES)}
        self.network = Network(hosts)
        hosts[CLIENT_NAME] = CLIENT_HOST
        self.processes, self.unexpected_exits = {}, []
        self.running_names, self.process_lock = set(), threading.RLock()
        self.counters, self.last_metrics = Counter(), defaultdict(dict)
        self.metrics_lock = threading.Lock()
        options = [*OPTIONS, *(f"--set={setting}" for setting in settings)]
        for key, name in ("ssd_cache_directory", "ssd"), ("unix_socket_directory", "sockets"):
            (directory / name).mkdir(parents=True)
            options.append(f"--set={key}={directory / name}")
        options += ["--primary-host", hosts["primary"]]
        for role, names in ("replica", REPLICA_NAMES), ("log", LOG_NAMES), ("page", PAGE_NAMES):
            options += [f"--{role}-hosts", ",".join(hosts[name] for name in names)]
        self.run_command("init", *options)
        self.run_command("credentials")
        self.cluster = Cluster(self.cluster_file)
        self.nodes = {node["name"]: node for node in self.cluster.config["node"]}

    def run_binary(self, *arguments, check=True):
        command = [self.binary, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert not (check and result.returncode), f"{command}: {result.stderr}"
        return result.returncode == 0

    def run_command(self, name, *arguments, check=True):
        return self.run_binary(name, "--cluster", self.cluster_file, *arguments, check=check)

    def start_nodes(self, *names, options=()):
        for name in names:
            command = [self.binary, "node", "--cluster", self.cluster_file, name, "--allow-faults"]
            with self.process_lock, open(self.directory / f"{name}.log", "a") as log_file:
                self.processes[name] = subprocess.Popen(
                    [*self.network.prefixes[name], *command, *options], stderr=log_file
                )
                self.running_names.add(name)

    def record_exit(self, name):
        """Returns whether the node has exited by itself.

        The nodes share the directory that a rotation rewrites, so one that starts meanwhile may find
        a certificate without its key, and refuse to start. Any other exit is unexpected.
        """
        if name not in self.running_names or (status := self.processes[name].poll()) is None:
            return False
        last_line = (self.directory / f"{name}.log").read_text(errors="replace").splitlines()[-1]
        if status < 0 or f"cannot load {self.cluster.credentials}" not in last_line:
            self.unexpected_exits.append((name, status, last_line))
        return True

    def restart_exited_node(self, name):
        """Does what a service manager does."""
        with self.process_lock:
            if self.record_exit(name):
                self.start_nodes(name)

    def signal_node(self, name, stop_signal):
        with self.process_lock:
            self.record_exit(name)
            self.running_names.discard(name)
            self.processes[name].send_signal(stop_signal)

    def kill_nodes(self, *names):
        for name in names:
            self.signal_node(name, signal.SIGKILL)
        for name in names:
            self.processes[name].wait()

    def stop_node(self, name):
        self.signal_node(name, signal.SIGTERM)
        with suppress(subprocess.TimeoutExpired):
            # A node that gets the signal before it has installed its handler dies of it.
            if self.processes[name].wait(EXIT_TIMEOUT_SECONDS) in (0, -signal.SIGTERM):
                return
        with self.process_lock:
            self.running_names.add(name)
            if self.processes[name].poll() is None:
                self.unexpected_exits.append((name, None, "no exit after SIGTERM"))
            self.kill_nodes(name)

    def fetch_path(self, name, path):
        """Returns the HTTP status and body from the node's admin port, or (0, b"")."""
        credentials = self.cluster.credentials
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        token = (credentials / "read-only.token").read_text().strip()
        address = self.nodes[name]["admin_address"]
        connection = http.client.HTTPSConnection(address, timeout=1, context=context)
        try:
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def is_ready(self, name):
        self.restart_exited_node(name)
        return self.fetch_path(name, "/ready")[0] == 200

    def find_primary(self):
        names = COMPUTE_NAMES[:3]
        return next((name for name in names if self.fetch_path(name, "/primary")[0] == 200), None)

    def wait_until_ready(self, *names):
        for name in names:
            is_ready = wait_until(lambda: self.is_ready(name), READY_TIMEOUT_SECONDS)
            assert is_ready, f"node={name} is not ready: status={self.processes[name].poll()}"

    def wait_until_serving(self):
        self.wait_until_ready(*NODE_NAMES)
        assert wait_until(self.find_primary, READY_TIMEOUT_SECONDS), "no compute is the primary"

    def send_command(self, name, *words):
        """Returns None if the node refuses the token, as it may during a rotation."""
        with suppress(AssertionError):
            return Client(self.cluster, COMPUTE_NAMES.index(name)).send_command(*words)

    def collect_counters(self, name):
        """Adds up the node's counters across its restarts."""
        process = self.processes[name]
        status, body = self.fetch_path(name, "/status")
        if status != 200 or process is not self.processes[name]:
            return
        with self.metrics_lock:
            previous = self.last_metrics[process]
            for key, value in json.loads(body)["metrics"].items():
                if "_total" in key and value > previous.get(key, 0):
                    self.counters[key] += int(value - previous.get(key, 0))
                    previous[key] = value
