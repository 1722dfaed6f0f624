"""Connections that load one thread until the port moves them, and the state that they must keep."""

import re
import time

from client import LOST, UNSENT, Client, encode_command
from history import is_stopping

ECHO_COUNT = 20_000
BURST_SECONDS = 0.6
PAUSE_SECONDS = 1.4


def run_session(record, options, node_index):
    client = Client(options.cluster, node_index, "read-only")
    echoes = b"".join(encode_command("ECHO", f"{index:05}") for index in range(ECHO_COUNT))
    expected_echoes = b"".join(b"$5\r\n%05d\r\n" % index for index in range(ECHO_COUNT))
    probes = [("CLIENT", "ID"), ("CONFIG", "GET", "save"), ("SNAPSHOT.UNPIN", 0), ("MULTI",)]
    while not is_stopping.value:
        if not client.stream:
            client.send_command("HELLO", 3)
            client_id = client.stream and client.send_command("CLIENT", "ID")
        deadline = time.monotonic() + BURST_SECONDS
        while client.stream and time.monotonic() < deadline:
            sent = time.monotonic()
            try:
                for _ in range(2):
                    client.socket.sendall(echoes)
                is_ordered = client.read_bytes(2 * len(expected_echoes)) == 2 * expected_echoes
            except OSError:
                client.stream = None
                break
            # MULTI stays open across a round trip, which is when a connection can move.
            replies = client.send_commands([encode_command(*probe) for probe in probes])
            if client.stream:
                replies += client.send_commands(
                    [encode_command("ECHO", 1), encode_command("DISCARD")]
                )
            record("session", node_index, sent, client_id, is_ordered, replies)
        sent = time.monotonic()
        if client.stream and isinstance(text := client.send_command("INFO"), bytes):
            count = re.search(rb"transferred_connections\w*:(\d+)", text)
            record("moves", node_index, sent, int(count[1]) if count else 0)
        time.sleep(PAUSE_SECONDS)


def check_sessions(events, has_credentials, verdict):
    for node, _, _, client_id, is_ordered, replies in events["session"]:
        verdict.require("replies come in request order", is_ordered, node)
        if LOST in replies or UNSENT in replies:
            continue
        current_id, config, unpin, _, echo, _ = replies
        verdict.require("a connection keeps its id", current_id == client_id, node, replies)
        verdict.require("a connection keeps RESP 3", isinstance(config, dict), node, replies)
        verdict.require("a connection stays in MULTI", echo == "ERR", node, replies)
        if has_credentials:
            verdict.require("a connection stays read-only", unpin == "NOAUTH", node, replies)
    last_counts, move_count = {}, 0
    for node, _, _, count in events["moves"]:
        move_count += max(0, count - last_counts.get(node, count))
        last_counts[node] = count
    verdict.add_line(f"connections_moved_between_threads={move_count}")
