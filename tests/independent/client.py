"""A RESP client that shares no code with the product."""

import socket
import ssl
import tomllib

TIMEOUT_MS = 1000
SOCKET_TIMEOUT_SECONDS = 1.5
LOST, UNSENT = "LOST", "UNSENT"


def encode_command(*words):
    words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%b\r\n" % (len(w), w) for w in words)


def encode_read(position, pages, length):
    slices = [word for page in pages for word in (page, 0, length)]
    return encode_command("PAGE.READ", *position, "TIMEOUT", TIMEOUT_MS, *slices)


class Cluster:
    def __init__(self, path):
        self.config = tomllib.loads(path.read_text())
        self.credentials = path.parent / self.config.get("credentials", "")
        computes = [node for node in self.config["node"] if node["role"] in ("primary", "replica")]
        self.addresses = [node["address"] for node in computes]
        self.candidate_indexes = [
            index
            for index, node in enumerate(computes)
            if node["role"] == "primary" or node.get("candidate")
        ]
        # Multiplies the readers' pauses, so that a larger fleet gives a history of similar size.
        self.pause_factor = max(1, len(computes) / 4)

    def create_clients(self):
        return [Client(self, index) for index in range(len(self.addresses))]


class Client:
    """A connection to one compute that never resends. An error reply is returned as its kind."""

    def __init__(self, cluster, node_index, access="read-write"):
        self.cluster, self.node_index, self.access, self.stream = cluster, node_index, access, None

    def connect(self):
        host, port = self.cluster.addresses[self.node_index].rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), SOCKET_TIMEOUT_SECONDS)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.cluster.config.get("tls"):
            context = ssl.create_default_context(cafile=self.cluster.credentials / "ca.crt")
            self.socket = context.wrap_socket(self.socket, server_hostname=host)
        self.stream = self.open_stream()
        if "credentials" in self.cluster.config:
            token = (self.cluster.credentials / f"{self.access}.token").read_text().strip()
            self.socket.sendall(encode_command("AUTH", token))
            assert self.read_reply() == "OK"

    def open_stream(self):
        return self.socket.makefile("rb")

    def read_bytes(self, length):
        data = self.stream.read(length)
        if len(data) != length:
            raise ConnectionResetError
        return data

    def read_reply(self):
        line = self.stream.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionResetError
        kind, text = line[:1], line[1:-2]
        if kind == b":":
            return int(text)
        if kind == b"*":
            return [self.read_reply() for _ in range(int(text))]
        if kind == b"%":
            return {self.read_reply(): self.read_reply() for _ in range(int(text))}
        if kind in (b"$", b"="):
            return self.read_bytes(int(text) + 2)[:-2]
        return self.parse_status(text.decode())

    def parse_status(self, text):
        return text.split()[0]

    def write_commands(self, commands):
        self.socket.sendall(b"".join(commands))

    def read_replies(self, count):
        """Yields each reply with the index of its command."""
        for index in range(count):
            yield index, self.read_reply()

    def send_commands(self, commands, writes=None):
        """Returns a reply for each command: LOST if none came, or UNSENT without a connection.

        `writes` yields `commands` in consecutive lists. The default is a single write.
        """
        replies = [UNSENT] * len(commands)
        try:
            if not self.stream:
                self.connect()
            replies = [LOST] * len(commands)
            for part in writes or [commands]:
                self.write_commands(part)
            for index, reply in self.read_replies(len(commands)):
                replies[index] = reply
        except OSError:
            self.stream = self.socket = None
        return replies

    def send_command(self, *words):
        return self.send_commands([encode_command(*words)])[0]
