"""The build under test, which the environment variable BUILD_DIRECTORY names."""

import _sqlite3
import ctypes
import os
import subprocess
from pathlib import Path

BUILD_DIRECTORY = Path(os.environ["BUILD_DIRECTORY"]).resolve()
LIBRARY = str(BUILD_DIRECTORY / "libporthold_sqlite")
TIMEOUT_SECONDS = 120


def load_extension():
    """Loads the extension through ctypes, which also works without `enable_load_extension`."""
    host = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
    handle = ctypes.c_void_p()
    host.sqlite3_open(b":memory:", ctypes.byref(handle))
    host.sqlite3_enable_load_extension(handle, 1)
    assert host.sqlite3_load_extension(handle, LIBRARY.encode(), None, None) == 0


def query_value(connection, sql, *parameters):
    return connection.execute(sql, parameters).fetchone()[0]


def run_porthold(*arguments, **options):
    return subprocess.run(
        [BUILD_DIRECTORY / "porthold", *arguments],
        capture_output=True, text=True, timeout=TIMEOUT_SECONDS, **{"check": True, **options},
    )


def start_shell(directory, uri):
    shell = subprocess.Popen(
        ["sqlite3", "-batch"], cwd=directory, text=True,
        env={**os.environ, "LD_LIBRARY_PATH": str(BUILD_DIRECTORY)},
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
    )
    shell.stdin.write(f".load libporthold_sqlite\n.open {uri}\n")
    return shell


def run_shell(directory, uri, script):
    return start_shell(directory, uri).communicate(script, TIMEOUT_SECONDS)[0].strip()
