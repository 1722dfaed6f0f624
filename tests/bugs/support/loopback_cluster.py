"""Loopback cluster and RESP client for the repros. Requires Python 3.11 and no packages.

PORTHOLD_BIN selects the binary under test, and PORTHOLD_OLD_BIN the build of commit 23d1ca3.
A repro exits with 1 while its fault exists, 0 once it is fixed, and 2 if its setup fails.
"""

import glob
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback

BINARY = os.environ.get("PORTHOLD_BIN", "porthold")


def find_base_port(port_count=40):
    for base_port in range(21000, 31000, port_count):
        try:
            for port in range(base_port, base_port + port_count):
                with socket.socket() as listener:
                    listener.bind(("127.0.0.1", port))
            return base_port
        except OSError:
            continue
    raise RuntimeError(f"no range of port_count={port_count} free ports")


class Client:
    """Sends inline commands. An error reply is returned as a string that starts with '-'."""

    def __init__(self, address):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), timeout=60)
        self.reader = self.socket.makefile("rb")

    def read_reply(self):
        line = self.reader.readline().decode().rstrip()
        if not line:
            raise ConnectionError("the server closed the connection")
        if line[0] == ":":
            return int(line[1:])
        if line[0] == "*":
            return [self.read_reply() for _ in range(int(line[1:]))]
        if line[0] == "$":
            return self.reader.read(int(line[1:]) + 2)[:-2]
        return line

    def execute_pipeline(self, commands):
        self.socket.sendall(("\r\n".join(commands) + "\r\n").encode())
        return [self.read_reply() for _ in commands]

    def execute_command(self, command):
        return self.execute_pipeline([command])[0]


class Cluster:
    """Runs `porthold init` with `options`, and one `porthold node` process for each node."""

    def __init__(self, *options):
        self.options = options
        self.directory = tempfile.mkdtemp(prefix="porthold-repro-")
        self.config_path = os.path.join(self.directory, "cluster.toml")
        self.base_port = find_base_port()
        self.processes = {}

    def start_cluster(self, init_binary):
        self.run_command(
            "init", "--base-port", str(self.base_port), *self.options, binary=init_binary
        )
        for node in self.read_config()["node"]:
            self.start_node(node["name"], "--create")
        self.wait_until_running()

    def remove_cluster(self):
        for name in list(self.processes):
            self.stop_node(name, signal.SIGKILL)
        if os.path.exists(self.config_path):
            for path in glob.glob(f"/dev/shm/porthold-{self.read_config()['database']}*"):
                os.remove(path)
        shutil.rmtree(self.directory)

    def read_config(self):
        with open(self.config_path, "rb") as config_file:
            return tomllib.load(config_file)

    def get_node(self, name):
        return next(node for node in self.read_config()["node"] if node["name"] == name)

    def get_log_path(self, name):
        return os.path.join(self.directory, f"{name}.log")

    def run_command(self, *arguments, check=True, binary=BINARY):
        command = [binary, *arguments, "--cluster", self.config_path]
        return subprocess.run(command, capture_output=True, text=True, check=check).stdout

    def get_status(self):
        return json.loads(self.run_command("status", "--json", check=False))["nodes"]

    def start_node(self, name, *options, binary=BINARY):
        command = [binary, "node", "--cluster", self.config_path, name, "--allow-faults", *options]
        with open(self.get_log_path(name), "a") as log_file:
            self.processes[name] = subprocess.Popen(command, stderr=log_file)

    def stop_node(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def connect_client(self, name):
        return Client(self.get_node(name)["address"])

    def wait_until_running(self, timeout_seconds=30):
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            nodes = self.get_status()
            has_primary = any(node["role"] == "primary" for node in nodes)
            if has_primary and all(node["state"] == "running" for node in nodes):
                return
            time.sleep(0.1)
        raise TimeoutError(f"not running after timeout_seconds={timeout_seconds}: {nodes}")


def run_repro(detect_fault, *options, init_binary=BINARY):
    cluster = Cluster(*options)
    try:
        cluster.start_cluster(init_binary)
        exit_code = 1 if detect_fault(cluster) else 0
    except Exception:
        traceback.print_exc()
        exit_code = 2
    finally:
        cluster.remove_cluster()
    sys.exit(exit_code)
