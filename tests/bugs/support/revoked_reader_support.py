"""Revokes the token of an attached reader in this process."""

import contextlib
import os
from ctypes import byref, c_uint64, c_void_p
from pathlib import Path

from cluster import Cluster, Connection, wait_until
from reader_support import POSITION_LATEST, AttachOptions, load_library, read_balance

PAGE = 1


@contextlib.contextmanager
def create_revoked_reader():
    """Yields a connection with the new token, the reader, and a snapshot from before the rotation. `PAGE` is cached."""
    with Cluster("--replicas", 0, "--shards", 1, "--cache-size", "8MiB", "--secure", "--no-tls").create() as nodes:
        library, reader, snapshot = load_library(), c_void_p(), c_uint64()
        options = AttachOptions(nodes.token.encode(), 10_000, 10_000)
        assert library.porthold_attach(os.fsencode(nodes.file), b"primary", byref(options), byref(reader)) == 0
        assert read_balance(reader, PAGE) == 0
        assert library.porthold_take_snapshot(reader, None, POSITION_LATEST, c_uint64(0), byref(snapshot)) == 0
        old_connection = Connection(nodes.endpoints["primary"], timeout=60)
        for step in ("prepare", "switch", "finish"):
            has_run = wait_until(lambda step=step: nodes.run_command("credentials", "--rotate", step)[0] == 0, 60)
            assert has_run is not None, step
        with contextlib.suppress(ConnectionError):
            old_connection.input.read()
        token = Path(nodes.directory, "credentials/read-write.token").read_text().strip()
        yield Connection(nodes.endpoints["primary"]._replace(token=token)), reader, snapshot
