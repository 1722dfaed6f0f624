#!/usr/bin/env python3
"""https://github.com/tarantool/tarantool/issues/5924: a graceful shutdown drops the replies of requests that it has executed.

docs/protocol.md says that after SIGTERM the port answers the running requests for up to 2 s. One multiplexed connection sends
a commit every millisecond, and receives at 50 Mbit/s. It sends one read of 1 to 128 cached pages (at most 0.17 s on that link),
and the primary gets SIGTERM as the first byte of its reply arrives. That reply must arrive whole, and so must the reply of every
commit that took effect. In the control, the client sends nothing after the read.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
import uuid
from pathlib import Path

import tomllib


class ErrorReply(str):
    """A RESP error reply, or a connection error with the kind CONNECTION."""


def encode_command(*arguments) -> bytes:
    parts = [
        argument if isinstance(argument, bytes) else str(argument).encode()
        for argument in arguments
    ]
    return b"*%d\r\n" % len(parts) + b"".join(
        b"$%d\r\n%b\r\n" % (len(part), part) for part in parts
    )


class Connection:
    """A blocking RESP client of a loopback port."""

    def __init__(self, port: int, timeout_s: float = 30.0, tls_context=None) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.reader = self.socket.makefile("rb", 1 << 16)

    def read_reply(self):
        line = self.reader.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("end of stream before a complete reply")
        marker, body = line[:1], line[1:-2]
        if marker == b":":
            return int(body)
        if marker == b"*":
            return [self.read_reply() for _ in range(int(body))]
        if marker == b"$":
            data = self.reader.read(int(body) + 2)
            if len(data) != int(body) + 2:
                raise ConnectionError("end of stream inside a bulk string")
            return data[:-2]
        return ErrorReply(body.decode()) if marker == b"-" else body.decode()

    def call_command(self, *arguments):
        self.socket.sendall(encode_command(*arguments))
        return self.read_reply()

    def close(self) -> None:
        self.reader.close()
        self.socket.close()


def try_command(port: int, *arguments):
    """Send one command on a new connection, and return its reply or an ErrorReply."""
    try:
        with contextlib.closing(Connection(port)) as connection:
            return connection.call_command(*arguments)
    except OSError as error:
        return ErrorReply(f"CONNECTION {error}")


def wait_until(predicate, timeout_s: float) -> bool:
    """Poll predicate until it is true or timeout_s has passed. An OSError counts as false."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if predicate():
                return True
        time.sleep(0.1)
    return False


def create_uuid7(unix_s: float) -> str:
    return str(uuid.UUID(int=int(unix_s * 1000) << 80 | 7 << 76 | 2 << 62 | random.getrandbits(62)))


def run_shell(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


def enter_namespaces() -> None:
    """Re-execute with a private loopback, /dev/shm and process table. Every child process ends with the script."""
    if "PORTHOLD_IN_NAMESPACES" not in os.environ:
        os.environ["PORTHOLD_IN_NAMESPACES"] = "1"
        options = ["--map-root-user", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.argv])
    run_shell("ip link set lo up && mount -t tmpfs -o size=8g tmpfs /dev/shm")


def exit_with_result(has_passed: bool, figure: str) -> None:
    print("PASS:" if has_passed else "FAIL:", figure, flush=True)
    sys.exit(0 if has_passed else 1)


class Cluster:
    """A cluster of `porthold node` processes in a temporary directory."""

    def __init__(self, *init_options) -> None:
        self.binary, self.processes = os.environ.get("PORTHOLD_BIN", "porthold"), {}
        self.directory = Path(tempfile.mkdtemp())
        self.file = self.directory / "cluster.toml"
        self.run_command("init", *init_options).check_returncode()
        self.load_nodes()

    def load_nodes(self) -> None:
        self.nodes = {node["name"]: node for node in tomllib.loads(self.file.read_text())["node"]}
        self.ports = {name: int(node["address"].split(":")[1]) for name, node in self.nodes.items()}
        self.replicas = [name for name in self.nodes if name.startswith("replica")]

    def run_command(self, *arguments):
        line = [self.binary, *map(str, arguments), "--cluster", self.file]
        return subprocess.run(line, capture_output=True, text=True, timeout=60)

    def start_node(self, name: str, *options: str, prefix=(), cluster_file=None) -> None:
        line = [
            *prefix,
            self.binary,
            "node",
            "--cluster",
            cluster_file or self.file,
            name,
            "--allow-faults",
            *options,
        ]
        with open(self.directory / f"{name}.log", "a") as log_file:
            self.processes[name] = subprocess.Popen(line, stdout=log_file, stderr=log_file)

    def start_remaining_nodes(self) -> None:
        """Create every node that is not running, and wait until all of them serve."""
        for name in self.nodes.keys() - self.processes.keys():
            self.start_node(name, "--create")
        assert wait_until(self.is_running, 60), "the cluster did not start within timeout_s=60"

    def stop_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait()

    def is_running(self) -> bool:
        nodes = json.loads(self.run_command("status", "--json").stdout)["nodes"]
        return all(node["state"] == "running" for node in nodes) and any(
            node["role"] == "primary" for node in nodes
        )

    def get_metrics(self, name: str) -> dict:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return json.load(
            opener.open(f"http://{self.nodes[name]['admin_address']}/status", timeout=10)
        )["metrics"]

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_) -> None:
        for name in list(self.processes):
            self.stop_node(name)
        if output_directory := os.environ.get("NODE_LOG_DIRECTORY"):
            os.makedirs(output_directory, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, output_directory)
        shutil.rmtree(self.directory, ignore_errors=True)


SLICES = [argument for page in range(100, 228) for argument in (page, 0, 8192)]


def send_requests(connection, page_count: int, is_control: bool) -> None:
    with contextlib.suppress(OSError):
        for index in range(1001 if is_control else 5000):
            connection.socket.sendall(
                encode_command("TXN.COMMIT", create_uuid7(time.time()), "ADD", 7, 0, 1)
            )
            if index == 1000:
                connection.socket.sendall(
                    encode_command("PAGE.READ", "MIN", 0, *SLICES[: 3 * page_count])
                )
            time.sleep(0.001)


def run_shutdown(page_count: int, is_control: bool = False) -> dict:
    with Cluster("--replicas", 1) as cluster:
        cluster.start_remaining_nodes()
        connection, replies = Connection(cluster.ports["primary"]), []
        connection.call_command("PAGE.READ", "TIMEOUT", 10000, *SLICES)
        threading.Thread(
            target=send_requests,
            args=(connection, page_count, is_control),
            daemon=True,
        ).start()
        try:
            while True:
                if connection.reader.peek(1).startswith(b"*"):
                    cluster.processes["primary"].terminate()
                replies.append(connection.read_reply())
        except OSError as error:
            last_error = type(error).__name__
        connection.close()
        cluster.processes["primary"].wait(15)
        committed_count = int(
            try_command(
                cluster.ports["replica-0"], "PAGE.READ", "TIMEOUT", 10000, "FORMAT", "I64", 7, 0, 8
            )[1][1]
        )
    return {
        "page_count": page_count,
        "unanswered_commits": committed_count - sum(isinstance(reply, int) for reply in replies),
        "has_read_reply": any(isinstance(reply, list) for reply in replies),
        "end": last_error,
    }


enter_namespaces()
run_shell(
    "ip link set lo mtu 1500 gso_max_size 9000 && tc qdisc add dev lo root handle 1: htb"
    " && tc class add dev lo parent 1: classid 1:1 htb rate 50mbit quantum 9000"
    " && tc filter add dev lo parent 1: protocol ip u32 match ip sport 7400 0xffff flowid 1:1"
)
print("control:", run_shutdown(128, is_control=True))
results = [run_shutdown(page_count) for page_count in (1, 16, 32, 128)]
failures = [
    result for result in results if result["unanswered_commits"] or not result["has_read_reply"]
]
exit_with_result(
    not failures, f"{len(failures)} of {len(results)} shutdowns lost replies {failures}"
)
