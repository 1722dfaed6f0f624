"""A cluster from `porthold up`, and a minimal RESP client."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def exit_with_result(passed: bool, message: str) -> None:
    print(message)
    sys.exit(0 if passed else 1)


def get_binary() -> str:
    return os.environ["PORTHOLD_BIN"]


class ServerError(Exception):
    @property
    def kind(self) -> str:
        return self.args[0].split()[0]


class Connection:
    def __init__(self, address: str, timeout_s: float = 3.0) -> None:
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")

    def call(self, *arguments):
        parts = [a if isinstance(a, bytes) else str(a).encode() for a in arguments]
        self.socket.sendall(
            b"*%d\r\n" % len(parts) + b"".join(b"$%d\r\n%s\r\n" % (len(p), p) for p in parts)
        )
        return self.read_reply()

    def read_reply(self):
        line = self.reader.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("connection closed")
        marker, value = line[:1], line[1:-2]
        if marker == b"-":
            raise ServerError(value.decode())
        if marker == b":":
            return int(value)
        if marker == b"*":
            return [self.read_reply() for _ in range(int(value))]
        if marker == b"$":
            data = self.reader.read(int(value) + 2)
            if len(data) != int(value) + 2:
                raise ConnectionError("connection closed")
            return data[:-2]
        return value.decode()


class Cluster:
    def __init__(self, binary: str, *options: str) -> None:
        self.binary, self.options = binary, options
        self.directory = tempfile.mkdtemp()

    def run_command(self, command: str, *arguments: str) -> str:
        line = [self.binary, command, "--dir", self.directory, *arguments]
        return subprocess.run(
            line, check=True, stdout=subprocess.PIPE, text=True, timeout=120
        ).stdout

    def __enter__(self) -> "Cluster":
        self.run_command("up", "--detach", *self.options)
        nodes = json.loads(self.run_command("status", "--json"))["nodes"]
        self.addresses = {node["name"]: node["address"] for node in nodes}
        return self

    def __exit__(self, *_) -> None:
        self.run_command("down")
        shutil.rmtree(self.directory)


def get_extension(binary: str) -> str:
    return str(Path(binary).with_name("libporthold_sqlite.so"))


def wait_until(predicate, timeout_s: float) -> bool:
    """Poll predicate until it is true. Connection and server errors count as false."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, ServerError):
            if predicate():
                return True
        time.sleep(0.1)
    return False


def read_integer(address: str, page: int) -> int:
    return int(Connection(address).call("PAGE.READ", "LATEST", "FORMAT", "I64", page, 0, 8)[1][1])
