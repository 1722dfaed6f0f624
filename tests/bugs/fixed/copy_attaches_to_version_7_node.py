"""A process with a copy's cluster file deletes the original's rows, if the original's node sends no fingerprint.

A proxy gives the node the handshake of protocol version 7. A process with the original's file must still write
through it. manual/copy_attaches_to_released_original.py runs the released node instead.
"""

import contextlib
import hmac
import re
import select
import socket
import sqlite3
import struct
import tempfile
import threading
from pathlib import Path

from cluster import Cluster
from sqlite_support import connect_database, run_main

PROOF_BYTES, FINGERPRINT_BYTES, MAX_DESCRIPTOR_COUNT = 32, 32, 8
OLD_PREFACE = b"\xffPHD" + struct.pack("<II", 7, 7)


def compute_proof(*parts: bytes) -> bytes:
    """A cluster without credentials has the empty token."""
    return hmac.digest(b"", b"".join(parts), "sha256")


def relay_handshake(reader: socket.socket, node: socket.socket, node_path: Path) -> None:
    challenge = node.recv(4096)
    old_challenge = OLD_PREFACE + challenge[len(OLD_PREFACE) :]
    reader.sendall(old_challenge)
    request = reader.recv(4096)[:-PROOF_BYTES]
    node.sendall(request + compute_proof(b"R", challenge, request, node_path.name.encode()))
    reply, descriptors, *_ = socket.recv_fds(node, 4096, MAX_DESCRIPTOR_COUNT)
    body = reply[PROOF_BYTES:-FINGERPRINT_BYTES] + bytes(FINGERPRINT_BYTES)
    proof = compute_proof(b"N", body, old_challenge, request, reader.getsockname()[1:])
    socket.send_fds(reader, [proof + body], descriptors)
    for descriptor in descriptors:
        socket.close(descriptor)


def relay_connection(reader: socket.socket, node_path: Path) -> None:
    with contextlib.suppress(OSError), reader, socket.socket(socket.AF_UNIX) as node:
        node.connect(str(node_path))
        relay_handshake(reader, node, node_path)
        while True:
            source = select.select([reader, node], [], [])[0][0]
            data = source.recv(65536)
            if not data:
                return
            (node if source is reader else reader).sendall(data)


def accept_readers(listener: socket.socket, node_path: Path) -> None:
    while True:
        threading.Thread(target=relay_connection, args=(listener.accept()[0], node_path), daemon=True).start()


def main() -> int:
    directory = Path(tempfile.mkdtemp())
    with Cluster("--replicas", 0, "--set", f"unix_socket_directory={directory}").create() as nodes:
        listener = socket.socket(socket.AF_UNIX)
        listener.bind(f"\0porthold/{nodes.config['database']}/0/primary")
        listener.listen()
        threading.Thread(target=accept_readers, args=(listener, directory / "primary.shm"), daemon=True).start()
        text = re.sub(r"(?m)^unix_socket_directory = .*\n", "", Path(nodes.file).read_text())
        original_file, copy_file = directory / "original.toml", directory / "copy.toml"
        original_file.write_text(text)
        copy_file.write_text(text.replace("127.0.0.1:", "127.0.0.2:"))
        connection = connect_database(original_file, "node=primary&role=primary")
        connection.executescript("CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (100)")
        with contextlib.suppress(sqlite3.Error):
            connect_database(copy_file, "node=primary&role=primary&timeout_ms=1500").execute("DELETE FROM accounts")
        rows = connection.execute("SELECT * FROM accounts").fetchall()
    print(f"expected: rows=[(100,)] in the original; actual: {rows=}")
    return int(rows != [(100,)])


run_main(main)
