"""Records what clients send to a cluster and get back. It shares no code with the product."""

import argparse
import multiprocessing
import pickle
import random
import signal
import socket
import ssl
import struct
import time
import tomllib
from pathlib import Path

TIMEOUT_MS = 1000
SOCKET_TIMEOUT_SECONDS = 1.5
SETTLE_TIMEOUT_SECONDS = 60
WRITER_COUNT = 24
BATCH_INTERVAL_SECONDS = 0.04
MINIMUM_BALANCE = -150
LOST = "LOST"

is_stopping = multiprocessing.RawValue("b", 0)
# Shared by all processes, so that a session token and recently changed pages move between computes.
session_token = multiprocessing.RawValue("q", 0)
recent_pages = multiprocessing.RawArray("q", 256)


def encode_command(words):
    words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%b\r\n" % (len(w), w) for w in words)


class Client:
    """A RESP 2 connection that never resends. An error reply is returned as its kind."""

    def __init__(self, address):
        self.address, self.stream = address, None

    def connect(self):
        host, port = self.address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), SOCKET_TIMEOUT_SECONDS)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        credentials = options.cluster.parent / cluster.get("credentials", "")
        if cluster.get("tls"):
            context = ssl.create_default_context(cafile=credentials / "ca.crt")
            self.socket = context.wrap_socket(self.socket, server_hostname=host)
        self.stream = self.socket.makefile("rb")
        if "credentials" in cluster:
            token = (credentials / "read-write.token").read_text().strip()
            self.socket.sendall(encode_command(["AUTH", token]))
            assert self.read_reply() == "OK"

    def read_reply(self):
        line = self.stream.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionResetError
        kind, text = line[:1], line[1:-2]
        if kind == b":":
            return int(text)
        if kind == b"*":
            return [self.read_reply() for _ in range(int(text))]
        if kind == b"$":
            data = self.stream.read(int(text) + 2)
            if len(data) != int(text) + 2:
                raise ConnectionResetError
            return data[:-2]
        return text.split()[0].decode()

    def send_commands(self, commands):
        """Returns a reply for each command: LOST if none came, or UNSENT without a connection."""
        replies, failure = [], "UNSENT"
        try:
            if not self.stream:
                self.connect()
            failure = LOST
            self.socket.sendall(b"".join(commands))
            for _ in commands:
                replies.append(self.read_reply())
        except OSError:
            self.stream = self.socket = None
        return replies + [failure] * (len(commands) - len(replies))


def draw_hot_page():
    return options.first_page + int(options.page_count ** random.random()) - 1


def draw_page():
    return options.first_page + random.randrange(options.page_count)


def encode_transfer(transfer):
    number, payer, payee, amount, is_guarded = transfer
    guard = ["CHECKMIN", payer, 0, MINIMUM_BALANCE] if is_guarded else []
    return encode_command(
        ["TXN.COMMIT", f"{options.first_page}-{number}", "TIMEOUT", TIMEOUT_MS, *guard]
        + ["ADD", payer, 0, -amount, "ADD", payee, 0, amount]
        + ["WRITE", payee, 8, struct.pack("<q", number)]
    )


def run_writer(record, writer_index, batch_size, home_index):
    """Follows the primary. With `home_index`, new commits go to that compute, primary or not."""
    clients = [Client(address) for address in addresses]
    node_index, number, unsettled, acknowledged = 0, writer_index << 40, [], []
    deadline, send_time = None, time.monotonic() + random.random() * BATCH_INTERVAL_SECONDS
    while unsettled or not is_stopping.value:
        if is_stopping.value:
            deadline = deadline or time.monotonic() + SETTLE_TIMEOUT_SECONDS
            if time.monotonic() > deadline:
                return
        send_time = max(send_time + BATCH_INTERVAL_SECONDS, time.monotonic() - 0.2)
        time.sleep(max(0, send_time - time.monotonic()))
        batch, is_resend, unsettled = unsettled, bool(unsettled), []
        if not is_resend:
            node_index = node_index if home_index is None else home_index
            for number in range(number + 1, number + 1 + batch_size):
                is_guarded = number % 16 == 0
                payer = draw_hot_page() if is_guarded else draw_page()
                batch.append((number, payer, draw_hot_page(), random.randint(1, 99), is_guarded))
            if acknowledged and home_index is None:
                batch.append(random.choice(acknowledged[-500:]))
        sent = time.monotonic()
        replies = clients[node_index].send_commands([encode_transfer(t) for t in batch])
        record(("commits", node_index, sent, time.monotonic(), list(zip(batch, replies))))
        for transfer, reply in zip(batch, replies):
            is_settled = isinstance(reply, int) or reply == "CONFLICT"
            if not is_settled and (is_resend or reply in (LOST, "UNKNOWN")):
                unsettled.append(transfer)
        if isinstance(replies[0], int):
            acknowledged.append(batch[0])
            session_token.value = max(session_token.value, replies[0])
            recent_pages[random.randrange(len(recent_pages))] = batch[0][1]
        elif replies[0] in (LOST, "UNSENT", "READONLY", "LOADING", "UNKNOWN", "TIMEOUT"):
            node_index = (node_index + 1) % len(clients)


def read_pages(record, client, position, pages):
    slices = [word for page in pages for word in (page, 0, 16)]
    sent = time.monotonic()
    command = encode_command(["PAGE.READ", *position, "TIMEOUT", TIMEOUT_MS, *slices])
    [reply] = client.send_commands([command])
    record(("read", addresses.index(client.address), sent, time.monotonic(), position, pages, reply))
    return reply[0] if isinstance(reply, list) else None


def run_reader(record, node_index, mode):
    client, seen_lsns = Client(addresses[node_index]), []
    while not is_stopping.value:
        position = {"latest": ("LATEST",), "token": ("MIN", session_token.value)}.get(mode)
        pages = [draw_hot_page(), draw_hot_page(), random.choice(recent_pages) or draw_page()]
        lsn = read_pages(record, client, position or ("MIN", 0), pages)
        time.sleep(0.02 if lsn is None else 0.002)
        if lsn:
            seen_lsns = [*seen_lsns[-999:], lsn]
            # An LSN one byte short of a record's end excludes that record.
            old_lsn = random.choice([lsn, lsn - 1, random.choice(seen_lsns)])
            read_pages(record, client, ("AT", old_lsn), [*pages, draw_page(), draw_hot_page()])


def read_back(record, node_index):
    """Reads this compute's share of all pages, from the services and not from its cache."""
    client, deadline = Client(addresses[node_index]), time.monotonic() + SETTLE_TIMEOUT_SECONDS
    client.send_commands([encode_command(["CACHE.CLEAR"])])
    pages = range(options.first_page, options.first_page + options.page_count)
    pages = pages[node_index :: len(addresses)]
    for start in range(0, len(pages), 256):
        while not read_pages(record, client, ("LATEST",), list(pages[start : start + 256])):
            assert time.monotonic() < deadline, f"read-back timed out: {client.address}"
            time.sleep(0.1)


def start_process(function, *arguments):
    def run_process():
        name = "-".join(map(str, [function.__name__, *arguments]))
        with open(options.output_directory / f"{name}.history", "wb") as file:
            function(lambda event: pickle.dump(event, file), *arguments)

    process = multiprocessing.get_context("fork").Process(target=run_process)
    process.start()
    return process


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("cluster", type=Path, help="the cluster file")
parser.add_argument("output_directory", type=Path)
parser.add_argument("--commits-per-second", type=int, default=1200)
parser.add_argument("--first-page", type=int, default=1, help="start of a range of unwritten pages")
parser.add_argument("--page-count", type=int, default=100_000)
parser.add_argument("--seconds", type=int, default=3600, help="SIGTERM ends the load earlier")
options = parser.parse_args()
cluster = tomllib.loads(options.cluster.read_text())
addresses = [node["address"] for node in cluster["node"] if node["role"] in ("primary", "replica")]
options.output_directory.mkdir(parents=True)
print(f"start_unix_time={time.time():.2f}", flush=True)
for stop_signal in (signal.SIGTERM, signal.SIGALRM):
    signal.signal(stop_signal, lambda *_: setattr(is_stopping, "value", 1))
signal.alarm(options.seconds)
size = max(1, round(options.commits_per_second * BATCH_INTERVAL_SECONDS / WRITER_COUNT))
processes = [start_process(run_writer, index, size, None) for index in range(WRITER_COUNT)]
for index in range(len(addresses)):
    processes.append(start_process(run_writer, WRITER_COUNT + index, 1, index))
    processes += [start_process(run_reader, index, mode) for mode in ("latest", "token", "none")]
for child in processes:
    child.join()
processes += [start_process(read_back, index) for index in range(len(addresses))]
for child in processes:
    child.join()
raise SystemExit(any(child.exitcode for child in processes))
