"""Reads and commits through each interface to pages.

`read_step` returns (LSN, [(page_lsn, bytes), ...]), and `send_commits` an LSN for each commit. An
error is returned as its kind. `node_index` is the compute that answers, or None if it is unknown.
"""

import ctypes
import socket
from ctypes import byref, c_int64, c_size_t, c_uint32, c_uint64, c_void_p

import redis
from client import LOST, SOCKET_TIMEOUT_SECONDS, TIMEOUT_MS, UNSENT, encode_command
from redis.backoff import NoBackoff
from redis.retry import Retry
from secure_deployment import COMPUTE_NAMES
from tagged import TaggedClient

C_STATUSES = """
    OK ERR TIMEOUT LOADING OVERLOADED TOOOLD CONFLICT READONLY UNKNOWN EXPIRED NOAUTH DIVERGED
    CORRUPT INTERNAL
""".split()
C_POSITIONS = {"MIN": 0, "LATEST": 1, "AT": 2}
# redis-py removes these kinds from the message.
REDIS_ERROR_KINDS = {
    redis.BusyLoadingError: "LOADING",
    redis.ReadOnlyError: "READONLY",
    redis.AuthenticationError: "NOAUTH",
    redis.ConnectionError: LOST,
    redis.TimeoutError: LOST,
}


def flatten(rows):
    return [word for row in rows for word in row]


def split_slices(data, slices, page_lsns):
    results, offset = [], 0
    for (_, _, length), page_lsn in zip(slices, page_lsns, strict=True):
        results.append((page_lsn, data[offset : offset + length]))
        offset += length
    return results


class RespInterface:
    """Stays on a compute until it fails. A subclass has `connect` and `send_commands`."""

    def __init__(self, context):
        self.context, self.generator, self.clients = context, context.generator, {}
        self.select_node()

    def select_node(self):
        self.node_index = self.generator.randrange(len(COMPUTE_NAMES))

    def start_query(self, position, token, _key):
        self.position, self.token = position, token

    def encode_read(self, slices):
        options = "SESSION", self.token, "TIMEOUT", TIMEOUT_MS
        return ["PAGE.READ", *self.position, *options, *flatten(slices)]

    def read_step(self, slices):
        if self.generator.random() < 0.02:
            self.select_node()
        if self.position[0] == "AT":
            replies = self.send_commands([self.encode_read([one_slice]) for one_slice in slices])
        else:
            replies = self.send_commands([self.encode_read(slices)])
        if errors := [reply for reply in replies if isinstance(reply, str)]:
            self.select_node()
            return errors[0]
        [lsn] = {reply[0] for reply in replies}
        self.position = "AT", lsn
        return lsn, [tuple(result) for reply in replies for result in reply[1:]]

    def send_commits(self, commits, token, _is_resend):
        prefix = ["PRIMARY", TIMEOUT_MS] * (self.generator.random() < 0.3)
        options = "SESSION", token, "TIMEOUT", TIMEOUT_MS
        replies = self.send_commands(
            [
                [*prefix, "TXN.COMMIT", id, *options, *flatten(operations)]
                for id, operations in commits
            ]
        )
        if isinstance(replies[0], str) and replies[0] != "CONFLICT":
            # The first three computes are the primary and the candidates.
            self.node_index = (self.node_index + 1) % 3
        return replies


class StockInterface(RespInterface):
    """redis-py, without its resends, so that each reply is that of one attempt."""

    def connect(self):
        cluster = self.context.cluster
        host, port = cluster.addresses[self.node_index].rsplit(":", 1)
        return redis.Redis(
            host,
            int(port),
            password=(cluster.credentials / "read-write.token").read_text().strip(),
            ssl=True,
            ssl_ca_certs=str(cluster.credentials / "ca.crt"),
            socket_timeout=SOCKET_TIMEOUT_SECONDS,
            socket_connect_timeout=SOCKET_TIMEOUT_SECONDS,
            retry=Retry(NoBackoff(), 0),
        )

    def send_commands(self, commands):
        if self.node_index not in self.clients:
            self.clients[self.node_index] = self.connect()
        pipeline = self.clients[self.node_index].pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        try:
            replies = pipeline.execute(raise_on_error=False)
        except redis.RedisError:
            self.clients.pop(self.node_index).close()
            return [LOST] * len(commands)
        return [
            REDIS_ERROR_KINDS.get(type(reply), str(reply).split()[0])
            if isinstance(reply, Exception)
            else reply
            for reply in replies
        ]


class RotationTolerantClient(TaggedClient):
    def connect(self):
        try:
            super().connect()
        except AssertionError as error:
            raise ConnectionRefusedError("the node refused the token") from error


class TaggedInterface(RespInterface):
    def send_commands(self, commands):
        if self.node_index not in self.clients:
            client = RotationTolerantClient(self.context.cluster, self.node_index)
            self.clients[self.node_index] = client
        return self.clients[self.node_index].send_commands([encode_command(*c) for c in commands])


class LibraryInterface:
    """A session of the Rust client library, in the `history_driver` of `phase`."""

    node_index = None

    def __init__(self, context, phase):
        self.routing = context.interface
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(str(context.directory / f"sockets/{phase}.driver"))
        self.stream = self.socket.makefile("rb")

    def send_line(self, *words):
        words = [word.hex() if isinstance(word, bytes) else str(word) for word in words]
        self.socket.sendall(" ".join(words).encode() + b"\n")

    def read_numbers(self):
        line = self.stream.readline().decode()
        kind, *words = line.split()
        if kind == "OK":
            return [int(word) for word in words]
        return "DIVERGED" if "another history" in line else kind

    def start_query(self, position, token, key):
        self.send_line("query", token, self.routing, key, *position)

    def read_step(self, slices):
        self.send_line("read", *flatten(slices))
        if isinstance(reply := self.read_numbers(), str):
            return reply
        data = self.stream.read(sum(length for *_, length in slices))
        return reply[0], split_slices(data, slices, reply[1:])

    def send_commits(self, commits, token, is_resend):
        [(id, operations)] = commits
        self.send_line("commit", token, "resume" if is_resend else "new", id, *flatten(operations))
        reply = self.read_numbers()
        return [reply if isinstance(reply, str) else reply[0]]


class CSlice(ctypes.Structure):
    _fields_ = [("page", c_uint64), ("offset", c_uint32), ("length", c_uint32)]


class CInterface:
    """An attached reader of libporthold. It stays on one compute."""

    def __init__(self, context):
        self.context, self.generator = context, context.generator
        self.library = ctypes.CDLL(str(context.build_directory / "libporthold_ffi.so"))
        self.node_index, self.reader = self.generator.randrange(len(COMPUTE_NAMES)), c_void_p()
        self.hit_count = 0

    def call(self, name, *arguments):
        """Returns the kind of the error, or None."""
        status = getattr(self.library, f"porthold_{name}")(*arguments)
        return C_STATUSES[status] if status else None

    def attach(self):
        if self.reader:
            return None
        path, name = bytes(self.context.cluster_file), COMPUTE_NAMES[self.node_index].encode()
        return self.call("attach", path, name, None, byref(self.reader)) and UNSENT

    def take_hit_count(self):
        """Returns the number of slices copied from shared memory since the last call."""
        statistics = (c_uint64 * 5)()
        if self.reader:
            assert not self.call("get_statistics", self.reader, statistics)
        previous_count, self.hit_count = self.hit_count, statistics[0]
        return self.hit_count - previous_count

    def start_query(self, position, token, _key):
        self.position, self.token, self.snapshot = position, token, None

    def take_snapshot(self):
        snapshot, session = c_uint64(), c_uint64(self.token)
        position = C_POSITIONS[self.position[0]], c_uint64(sum(self.position[1:]))
        error = self.call("take_snapshot", self.reader, byref(session), *position, byref(snapshot))
        self.snapshot = None if error else snapshot
        return error

    def read_step(self, slices):
        if error := self.attach() or (self.snapshot is None and self.take_snapshot()):
            return error
        count, length = c_size_t(len(slices)), c_size_t(sum(length for *_, length in slices))
        output, page_lsns = ctypes.create_string_buffer(length.value), (c_uint64 * len(slices))()
        source, buffers = (self.reader, self.snapshot), (output, length, page_lsns)
        batch, request = (CSlice * len(slices))(*slices), c_uint64()
        if len(slices) == 1:
            page, offset, _ = slices[0]
            error = self.call("read_page", *source, c_uint64(page), c_size_t(offset), *buffers)
        elif self.generator.random() < 0.5:
            error = self.call("read_batch", *source, batch, count, *buffers)
        else:
            error = self.call("start_read", *source, batch, count, *buffers, byref(request))
            if request.value and not error:
                error = self.call("finish_read", self.reader, request, count, *buffers)
        return error or (self.snapshot.value, split_slices(output.raw, slices, page_lsns))

    def build_commit(self, id, operations, is_resend):
        commit = c_void_p()
        assert not self.call(
            f"{'resume' if is_resend else 'create'}_commit", id.encode(), byref(commit)
        )
        for name, page, offset, *values in operations:
            target = commit, c_uint64(page), c_size_t(offset)
            if name == "WRITE":
                assert not self.call("write_bytes", *target, values[0], c_size_t(len(values[0])))
            else:
                names = {
                    "ADD": "add_int64",
                    "CHECKMIN": "check_minimum",
                    "DISCARD": "discard_pages",
                }
                assert not self.call(names[name], *target, *map(c_int64, values))
        return commit

    def send_commits(self, commits, token, is_resend):
        if error := self.attach():
            return [error] * len(commits)
        session, pending, replies = c_uint64(token), [], []
        for id, operations in commits:
            commit, request = self.build_commit(id, operations, is_resend), c_uint64()
            error = self.call("start_commit", self.reader, byref(session), commit, byref(request))
            pending.append((commit, request, error))
        for commit, request, error in pending:
            lsn = c_uint64()
            arguments = self.reader, request, byref(session), commit, byref(lsn)
            replies.append(error or self.call("finish_commit", *arguments) or lsn.value)
            self.library.porthold_free_commit(commit)
        return replies


def open_interface(context, phase=None):
    classes = {"stock": StockInterface, "tagged": TaggedInterface, "c": CInterface}
    if context.interface in classes:
        return classes[context.interface](context)
    return LibraryInterface(context, phase or context.phase)
