"""A cluster of `porthold node` processes, each with its own binary and wall clock."""

import glob
import json
import os
import random
import shutil
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

from client import Client, Cluster
from forgotten_ids import settle_command

LOG_NAMES = "log-0", "log-1", "log-2"
FAKETIME_PATTERN = "/usr/lib*/**/faketime/libfaketimeMT.so.1"
FAKETIME_CACHE_SECONDS = 1
WAIT_TIMEOUT_SECONDS = 30


def wait_until(predicate, timeout_seconds=WAIT_TIMEOUT_SECONDS):
    """Returns whether `predicate` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Deployment:
    def __init__(self, binary, directory, options, has_fake_clocks=False):
        self.binary, self.directory, self.has_fake_clocks = binary, directory, has_fake_clocks
        self.cluster_file, self.processes = directory / "cluster.toml", {}
        # A loopback address of its own lets concurrent deployments use the same ports.
        host = "127." + ".".join(str(random.randrange(1, 255)) for _ in range(3))
        self.run_command("init", "--hosts", host, "--cache-size", "16MiB", *options)
        self.cluster = Cluster(self.cluster_file)
        self.nodes = {node["name"]: node for node in self.cluster.config["node"]}
        self.set_clock_offset(0)

    def run_binary(self, *arguments, check=True):
        command = [self.binary, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        assert not (check and result.returncode), f"{command}: {result.stderr}"
        return result

    def run_command(self, name, *arguments, check=True):
        return self.run_binary(name, "--cluster", self.cluster_file, *arguments, check=check)

    def set_clock_offset(self, seconds, *names):
        for name in names or self.nodes:
            path = self.directory / f"{name}.clock"
            path.with_suffix(".new").write_text(f"{seconds:+}\n")
            path.with_suffix(".new").replace(path)
        if self.processes:
            # libfaketime compares the age of its cached offset in whole seconds.
            time.sleep(FAKETIME_CACHE_SECONDS + 1.1)

    def create_environment(self, name):
        if not self.has_fake_clocks:
            return None
        return os.environ | {
            "LD_PRELOAD": glob.glob(FAKETIME_PATTERN)[0],
            "FAKETIME_TIMESTAMP_FILE": str(self.directory / f"{name}.clock"),
            "FAKETIME_CACHE_DURATION": str(FAKETIME_CACHE_SECONDS),
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }

    def start_nodes(self, *names, options=()):
        for name in names or self.nodes:
            command = [self.binary, "node", "--cluster", self.cluster_file, name, "--allow-faults"]
            with open(self.directory / f"{name}.log", "a") as log_file:
                self.processes[name] = subprocess.Popen(
                    [*command, *options], stderr=log_file, env=self.create_environment(name)
                )

    def kill_nodes(self, *names):
        processes = [self.processes.pop(name) for name in names or list(self.processes)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def restart_nodes(self, *names, options=()):
        self.kill_nodes(*names)
        self.start_nodes(*names, options=options)
        self.wait_until_ready(*names)

    def rebuild_node(self, name):
        self.kill_nodes(name)
        shutil.rmtree(self.directory / name)
        self.start_nodes(name)
        self.wait_until_ready(name)

    def fetch_path(self, name, path):
        """Returns the HTTP status and body from the node's admin port, or (0, b"")."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            response = opener.open(f"http://{self.nodes[name]['admin_address']}{path}", timeout=2)
            return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()
        except OSError:
            return 0, b""

    def get_metrics(self, name):
        return json.loads(self.fetch_path(name, "/status")[1])["metrics"]

    def get_statuses(self):
        nodes = json.loads(self.run_command("status", "--json", check=False).stdout)["nodes"]
        return {node["name"]: node for node in nodes}

    def wait_until_ready(self, *names):
        for name in names or self.processes:
            is_ready = wait_until(lambda: self.fetch_path(name, "/ready")[0] == 200)
            assert is_ready, f"node={name} is not ready: {self.read_log(name)[-1000:]}"

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def create_client(self, name):
        return Client(self.cluster, self.cluster.addresses.index(self.nodes[name]["address"]))

    def send_command(self, name, *words):
        return self.create_client(name).send_command(*words)

    def settle_commit(self, *words, name="primary"):
        return settle_command(self.create_client(name), "TXN.COMMIT", *words)

    def read_balance(self, page, *position, name="primary"):
        """Returns the i64 at the start of `page`, or the kind of a permanent error."""
        words = "PAGE.READ", *position, "FORMAT", "I64", page, 0, 8
        reply = settle_command(self.create_client(name), *words)
        return reply if isinstance(reply, str) else int(reply[1][1])

    def locate_shared_memory(self, name):
        [path] = Path("/dev/shm").glob(f"porthold-{self.cluster.config['database']}-*-{name}")
        return path

    def save_disks(self, label, *names):
        for name in names or self.nodes:
            shutil.copytree(self.directory / name, self.directory / label / name)

    def restore_disks(self, label, *names):
        for name in names or self.nodes:
            shutil.rmtree(self.directory / name)
            shutil.copytree(self.directory / label / name, self.directory / name)

    def mark_restored(self, *options, names=LOG_NAMES, check=True):
        directories = [self.directory / name for name in names]
        self.run_binary("new-incarnation", directories[0], *options)
        return self.run_binary("mark-restored", *directories, check=check)

    def close(self):
        self.kill_nodes()
        for path in glob.glob(f"/dev/shm/porthold-{self.cluster.config['database']}-*"):
            os.unlink(path)
