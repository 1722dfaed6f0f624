"""A client of tagged requests, which tells a request that hangs from a node that is paused."""

import io
import multiprocessing
import random
import sys

from client import Client, encode_command

PROBE_TAG = 0
# A request is overdue once its connection has answered this many PINGs, each after a socket timeout.
MAX_PROBE_COUNT = 4
# The share of calls that are not tagged, so that a connection changes between both forms.
UNTAGGED_SHARE = 0.1

reply_count, reordered_count, overdue_count = (multiprocessing.RawValue("q", 0) for _ in range(3))


def add_tag(tag, command):
    header, words = command.split(b"\r\n", 1)
    tag_words = encode_command("TAG", tag).removeprefix(b"*2")
    return b"*%d%b%b" % (int(header[1:]) + 2, tag_words, words)


class ProbingReader(io.RawIOBase):
    """Reads a client's socket, and continues after a timeout if the client sends a PING."""

    def __init__(self, client):
        self.client = client

    def readable(self):
        return True

    def readinto(self, buffer):
        while True:
            try:
                return self.client.socket.recv_into(buffer)
            except TimeoutError:
                if not self.client.send_probe():
                    raise


class TaggedClient(Client):
    """The commands of one call run in any order. A reply with an unexpected tag is an error."""

    def open_stream(self):
        # The index and the bytes of each unanswered command, by tag.
        self.requests = {}
        self.probe_count, self.is_probe_unanswered = 0, False
        return io.BufferedReader(ProbingReader(self))

    def send_commands(self, commands, writes=None):
        self.is_tagged = random.random() >= UNTAGGED_SHARE
        return super().send_commands(commands, writes)

    def write_commands(self, commands):
        if self.is_tagged:
            tags = [random.randrange(PROBE_TAG + 1, 1 << 63) for _ in commands]
            self.requests.update(zip(tags, enumerate(commands, len(self.requests))))
            commands = map(add_tag, tags, commands)
        super().write_commands(commands)

    def send_probe(self):
        """Returns whether it sent a PING. Otherwise the connection is abandoned."""
        if not self.requests or self.is_probe_unanswered:
            return False
        if self.probe_count == MAX_PROBE_COUNT:
            overdue_count.value += len(self.requests)
            _, command = min(self.requests.values())
            print(f"overdue: node_index={self.node_index} {command[:200]=}", file=sys.stderr)
            return False
        self.probe_count, self.is_probe_unanswered = self.probe_count + 1, True
        self.socket.sendall(add_tag(PROBE_TAG, encode_command("PING")))
        return True

    def read_replies(self, count):
        if not self.is_tagged:
            yield from super().read_replies(count)
        self.probe_count, previous_index = 0, -1
        while self.requests or self.is_probe_unanswered:
            message = self.read_reply()
            if message in ("OVERLOADED", "LOADING"):
                raise ConnectionResetError
            assert isinstance(message, list), f"a tagged command got the untagged {message=}"
            tag, reply = message
            if tag == PROBE_TAG and self.is_probe_unanswered:
                self.is_probe_unanswered = False
                continue
            assert tag in self.requests, f"no request awaits {tag=}: node_index={self.node_index}"
            index, _ = self.requests.pop(tag)
            reply_count.value += 1
            if index < previous_index:
                reordered_count.value += 1
            previous_index = index
            yield index, reply


def create_client(cluster, node_index, session_index):
    """Returns a `TaggedClient` if `session_index` is odd."""
    return (Client, TaggedClient)[session_index % 2](cluster, node_index)


def report_counts():
    """Returns whether no request was overdue. The counts are lower bounds, since they have no lock."""
    print(
        f"tagged_replies={reply_count.value} reordered={reordered_count.value}",
        f"overdue={overdue_count.value}",
        file=sys.stderr,
    )
    return not overdue_count.value
