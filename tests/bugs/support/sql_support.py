"""A cluster from `porthold up` with no computes, and SQLite connections to it."""

import _sqlite3
import contextlib
import ctypes
import os
import shutil
import sqlite3
import subprocess
import tempfile

RELEASE_DIRECTORY = os.path.dirname(os.environ["PORTHOLD_BIN"])
BINARY = RELEASE_DIRECTORY + "/porthold"
EXTENSION = RELEASE_DIRECTORY + "/libporthold_sqlite"
_loader = None


def load_extension():
    global _loader
    if _loader is None:
        # Through ctypes, since not every Python has enable_load_extension.
        host, _loader = ctypes.CDLL(_sqlite3.__file__), ctypes.c_void_p()
        host.sqlite3_open(b":memory:", ctypes.byref(_loader))
        host.sqlite3_enable_load_extension(_loader, 1)
        assert host.sqlite3_load_extension(_loader, EXTENSION.encode(), None, None) == 0


def format_uri(directory, role="primary", name="bank", extra=""):
    return f"file:{name}?vfs=porthold&dir={directory}&role={role}{extra}"


def open_connection(directory, role="primary", name="bank", extra="", **options):
    load_extension()
    options.setdefault("isolation_level", None)
    return sqlite3.connect(format_uri(directory, role, name, extra), uri=True, **options)


def run_porthold(*arguments, check=True):
    return subprocess.run(
        [BINARY, *map(str, arguments)], check=check, capture_output=True, text=True
    )


@contextlib.contextmanager
def start_cluster(*arguments):
    """Yield the directory of a new cluster without computes; stop and delete it on exit."""
    parent = tempfile.mkdtemp(prefix="cluster-")
    directory = parent + "/data"
    run_porthold("up", "--dir", directory, "--replicas", 0, "--no-primary", "--detach", *arguments)
    try:
        yield directory
    finally:
        run_porthold("down", "--dir", directory, check=False)
        shutil.rmtree(parent, ignore_errors=True)
