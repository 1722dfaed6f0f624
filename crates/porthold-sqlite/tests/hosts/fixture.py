"""The build under test, which the environment variable BUILD_DIRECTORY names."""

import _sqlite3
import ctypes
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import tomllib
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


def find_sqlite_source():
    """Returns the directory of sqlite3.c in the libsqlite3-sys crate."""
    metadata = json.loads(subprocess.check_output(["cargo", "metadata", "--format-version", "1"]))
    package = next(item for item in metadata["packages"] if item["name"] == "libsqlite3-sys")
    return Path(package["manifest_path"]).parent / "sqlite3"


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


def run_in_shell(shell, script):
    """Runs `script` in a shell that stays open, and returns its output."""
    assert shell.poll() is None, f"the shell exited with status={shell.returncode}"
    shell.stdin.write(f"{script}\n.print END\n")
    shell.stdin.flush()
    lines = []
    while (line := shell.stdout.readline()) != "END\n":
        assert line, f"the shell exited with status={shell.wait()} after {lines}"
        lines.append(line)
    return "".join(lines).strip()


def run_python(script, *arguments, **options):
    """Runs `script` in a new interpreter, with this module imported."""
    return subprocess.run(
        [sys.executable, "-B", "-c", f"import fixture\n{script}", *arguments],
        cwd=Path(__file__).parent, env={**os.environ, "BUILD_DIRECTORY": str(BUILD_DIRECTORY)},
        text=True, timeout=TIMEOUT_SECONDS, **options,
    )


def create_cluster_file(directory, host, has_primary=False):
    options = [] if has_primary else ["--no-primary"]
    run_porthold("init", "--hosts", host, "--secure", "--replicas", "0", *options, cwd=directory)
    run_porthold("credentials", cwd=directory)


class SecureCluster:
    """Log and page nodes that require tokens and TLS, in a temporary directory."""

    def __init__(self, has_primary=False):
        self.has_primary = has_primary

    def __enter__(self):
        self.directory, self.processes = Path(tempfile.mkdtemp()), []
        # A random loopback address keeps the default ports free.
        host = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}.1"
        create_cluster_file(self.directory, host, self.has_primary)
        self.nodes = tomllib.loads((self.directory / "cluster.toml").read_text())["node"]
        self.uri = f"file:bank?vfs=porthold&address={self.nodes[0]['admin_address']}"
        self.start_nodes("--create")
        return self

    def __exit__(self, *_):
        self.stop_nodes()
        shutil.rmtree(self.directory)

    def start_nodes(self, *options):
        for node in self.nodes:
            self.processes.append(subprocess.Popen(
                [BUILD_DIRECTORY / "porthold", "node", node["name"], "--cluster", "cluster.toml",
                 "--data-dir", f"data/{node['name']}", *options],
                cwd=self.directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL,
            ))

    def stop_nodes(self, signal_number=signal.SIGKILL):
        for process in self.processes:
            process.send_signal(signal_number)
        while self.processes:
            self.processes.pop().wait()

    def run_script(self, script):
        # Unlike discovery by address, an open by cluster file waits for the nodes to start.
        uri = "file:bank?vfs=porthold&cluster=cluster.toml&role=primary&timeout_ms=120000"
        output = run_shell(self.directory, uri, script)
        assert output == "", output

    def copy_credentials(self, *file_names):
        directory = Path(tempfile.mkdtemp(dir=self.directory))
        for name in file_names:
            shutil.copy(self.directory / "credentials" / name, directory)
        return directory
