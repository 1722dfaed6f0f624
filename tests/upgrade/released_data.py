"""Writes data with released builds, opens it with the current one, and compares all of it with a model.

Usage: released_data.py CURRENT_DIRECTORY RELEASED_DIRECTORY...
Each directory has `porthold` and `libporthold_sqlite.so`.
"""

import json
import os
import random
import signal
import socket
import sqlite3
import struct
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

PAGE_SIZE = 8192
PAGE_COUNT = 2048
COMMITS_PER_ROUND = 400
TIMEOUT_SECONDS = 120
STOP_METHODS = ["down", "SIGTERM", "SIGKILL"]
RETRIED_ERRORS = ("LOADING", "TIMEOUT", "OVERLOADED", "READONLY", "UNKNOWN")
SMALL_CACHES = ["--cache-size", "8MiB", "--log-memory", "8MiB"]

# Runs the script on standard input, and prints the database's dump. With `SIGKILL`, it then dies in a transaction.
SQLITE_PROGRAM = """
import _sqlite3, ctypes, os, signal, sqlite3, sys
library, uri, stop_method = sys.argv[1:]
host, handle = ctypes.CDLL(getattr(_sqlite3, "__file__", None)), ctypes.c_void_p()
host.sqlite3_open(b":memory:", ctypes.byref(handle))
host.sqlite3_enable_load_extension(handle, 1)
assert host.sqlite3_load_extension(handle, library.encode(), None, None) == 0
connection = sqlite3.connect(uri, uri=True, isolation_level=None)
connection.executescript(sys.stdin.read())
assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
print("\\n".join(connection.iterdump()), end="", flush=True)
if stop_method == "SIGKILL":
    connection.executescript("BEGIN; DELETE FROM entries")
    os.kill(os.getpid(), signal.SIGKILL)
connection.close()
"""


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.1)
    return result


def read_reply(stream):
    line = stream.readline()
    if not line:
        raise ConnectionError("the node closed the connection")
    kind, text = line[:1], line[1:-2].decode()
    if kind == b"*":
        return [read_reply(stream) for _ in range(int(text))]
    if kind == b"$":
        return stream.read(int(text) + 2)[:-2]
    return int(text) if kind == b":" else text


def send_command(address, command):
    arguments = [value if isinstance(value, bytes) else str(value).encode() for value in command]
    request = b"".join(b"$%d\r\n%s\r\n" % (len(argument), argument) for argument in arguments)
    with socket.create_connection(address, TIMEOUT_SECONDS) as connection:
        connection.sendall(b"*%d\r\n" % len(arguments) + request)
        return read_reply(connection.makefile("rb"))


def settle_command(address, command):
    """Sends `command` until its reply is final."""

    def attempt_command():
        reply = send_command(address, command)
        return None if isinstance(reply, str) and reply.startswith(RETRIED_ERRORS) else [reply]

    return wait_until(attempt_command)[0]


class Cluster:
    """A local cluster in `directory`, which the binary in `build_directory` runs."""

    def __init__(self, build_directory, directory, *options):
        self.binary, self.directory = build_directory / "porthold", directory
        self.command = [self.binary, "up", "--dir", directory, *map(str, options)]

    def __enter__(self):
        self.up_process = subprocess.Popen(self.command, stdout=subprocess.PIPE)
        assert self.up_process.stdout.readline(), f"{self.command} exited"
        self.nodes = {node["name"]: node for node in json.loads(self.run_command("status", "--json"))["nodes"]}
        return self

    def __exit__(self, *_):
        if self.up_process.poll() is None:
            self.stop_nodes("down")

    def run_command(self, *arguments):
        command = [self.binary, *arguments, "--dir", self.directory]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=TIMEOUT_SECONDS).stdout

    def get_address(self, name):
        host, port = self.nodes[name]["address"].split(":")
        return host, int(port)

    def stop_nodes(self, method):
        """Unlike `down`, a signal leaves the computes' caches in shared memory for the next build."""
        if method == "down":
            self.run_command("down")
        else:
            process_ids = [node["pid"] for node in self.nodes.values()]
            supervisor_id = int(Path(f"/proc/{process_ids[0]}/stat").read_text().split()[3])
            for process_id in process_ids:
                os.kill(process_id, signal.Signals[method])
            wait_until(lambda: not any(Path(f"/proc/{process_id}").exists() for process_id in process_ids))
            os.kill(supervisor_id, signal.SIGKILL)
            self.up_process.kill()
        self.up_process.wait()


class PageModel:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.pages = dict.fromkeys(range(PAGE_COUNT), (0, bytes(PAGE_SIZE)))
        self.commits = []
        self.open_commit = None

    def draw_operations(self):
        if self.random.random() < 0.01:
            return [("DISCARD", self.random.randrange(16, PAGE_COUNT - 40), self.random.randint(1, 40))]
        length = self.random.choice([1, 50, 700, PAGE_SIZE])
        offset = self.random.randint(0, PAGE_SIZE - length)
        write = ("WRITE", self.random.randrange(16, PAGE_COUNT), offset, self.random.randbytes(length))
        return [write, ("ADD", self.random.randrange(16), 0, self.random.randint(1, 1000))]

    def run_commit(self, address):
        """Settles the open commit, or else a new one. A commit stays open if the connection fails."""
        if not self.open_commit:
            operations = self.draw_operations()
            arguments = [argument for operation in operations for argument in operation]
            self.open_commit = operations, ["TXN.COMMIT", f"id-{len(self.commits)}", "TIMEOUT", 30_000, *arguments]
        operations, command = self.open_commit
        lsn = settle_command(address, command)
        assert isinstance(lsn, int), lsn
        for operation in operations:
            self.apply_operation(lsn, *operation)
        self.commits.append((command, lsn))
        self.open_commit = None

    def apply_operation(self, lsn, kind, page, *arguments):
        if kind == "DISCARD":
            self.pages.update(dict.fromkeys(range(page, page + arguments[0]), (lsn, bytes(PAGE_SIZE))))
            return
        image, (offset, data) = self.pages[page][1], arguments
        if kind == "ADD":
            data = struct.pack("<q", struct.unpack_from("<q", image, offset)[0] + data)
        self.pages[page] = lsn, image[:offset] + data + image[offset + len(data) :]

    def run_round(self, address):
        for _ in range(COMMITS_PER_ROUND):
            self.run_commit(address)

    def run_until_disconnected(self, address):
        with suppress(ConnectionError):
            while True:
                self.run_commit(address)


def assert_pages(cluster, position, expected_pages, compares_lsns=True):
    for name in ["primary", "replica-0"]:
        for first_page in range(0, PAGE_COUNT, 128):
            pages = range(first_page, first_page + 128)
            slices = [argument for page in pages for argument in (page, 0, PAGE_SIZE)]
            reply = settle_command(cluster.get_address(name), ["PAGE.READ", *position, "TIMEOUT", 30_000, *slices])
            assert isinstance(reply, list), reply
            for page, (lsn, image) in zip(pages, reply[1:], strict=True):
                expected_lsn, expected_image = expected_pages[page]
                assert image == expected_image, f"page={page} differs at {position} on {name}"
                assert lsn == expected_lsn or not compares_lsns, f"page={page} has lsn={lsn}, not {expected_lsn}"


def import_backup(build_directory, backup, directory):
    command = [build_directory / "porthold", "import", backup, "--dir", directory, "--no-open-commits"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=TIMEOUT_SECONDS)


def check_pages(released, current, stop_method, directory):
    model = PageModel(f"{released.name} {stop_method}")
    layout = ["--replicas", 1, "--shards", 2, "--page-count", PAGE_COUNT, *SMALL_CACHES]
    with Cluster(released, directory / "data", *layout) as cluster:
        address = cluster.get_address("primary")
        model.run_round(address)
        pinned_lsn, pinned_pages = model.commits[-1][1], dict(model.pages)
        pin_id = settle_command(address, ["SNAPSHOT.PIN", pinned_lsn, 3_600_000])
        model.run_round(address)
        cluster.run_command("export", directory / "backup")
        backup_pages = dict(model.pages)
        # This fills the caches with pages that the next commits outdate.
        assert_pages(cluster, ["LATEST"], model.pages)
        writer = threading.Thread(target=model.run_until_disconnected, args=[address])
        writer.start()
        wait_until(lambda: len(model.commits) > 3 * COMMITS_PER_ROUND)
        cluster.stop_nodes(stop_method)
        writer.join()

    # The second start reads what the current build added to the released one's files.
    for _ in range(2):
        with Cluster(current, directory / "data") as cluster:
            address = cluster.get_address("primary")
            model.run_commit(address)
            assert_pages(cluster, ["LATEST"], model.pages)
            assert_pages(cluster, ["AT", pinned_lsn], pinned_pages)
            assert [pin[:2] for pin in settle_command(address, ["SNAPSHOT.LIST"])] == [[pin_id, pinned_lsn]]
            for command, lsn in model.commits:
                assert settle_command(address, command) == lsn, f"the resend of {command[1]} ran again"
            model.run_round(address)

    import_backup(current, directory / "backup", directory / "imported")
    with Cluster(current, directory / "imported", *SMALL_CACHES) as cluster:
        assert_pages(cluster, ["LATEST"], backup_pages, compares_lsns=False)
    return f"{len(model.commits)} commits"


def generate_sql(seed):
    generator = random.Random(seed)
    lines = [
        "CREATE TABLE IF NOT EXISTS entries (id INTEGER PRIMARY KEY, account INTEGER, body BLOB);",
        "CREATE INDEX IF NOT EXISTS entries_by_account ON entries (account);",
    ]
    for _ in range(40):
        lines.append("BEGIN;")
        for _ in range(20):
            body = generator.randbytes(generator.choice([10, 300, 20_000])).hex()
            lines.append(f"INSERT INTO entries (account, body) VALUES ({generator.randrange(100)}, x'{body}');")
        lines.append(f"DELETE FROM entries WHERE account = {generator.randrange(100)}; COMMIT;")
    return "\n".join(lines)


def run_sql(build_directory, directory, role, script, stop_method="down"):
    """Returns the database's dump after `script`."""
    uri = f"file:bank?vfs=porthold&dir={directory}&role={role}"
    command = [sys.executable, "-c", SQLITE_PROGRAM, build_directory / "libporthold_sqlite.so", uri, stop_method]
    result = subprocess.run(command, input=script, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == (-signal.SIGKILL if stop_method == "SIGKILL" else 0), result.returncode
    return result.stdout


def compute_dump(*scripts):
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.executescript("\n".join(scripts))
        return "\n".join(connection.iterdump())


def check_sqlite(released, current, stop_method, directory):
    first, second, third = map(generate_sql, range(3))
    data, imported = directory / "data", directory / "imported"
    no_computes = ["--replicas", 0, "--no-primary"]
    with Cluster(released, data, *no_computes) as cluster:
        run_sql(released, data, "primary", first)
        cluster.run_command("export", directory / "backup")
        run_sql(released, data, "primary", second, stop_method)
        cluster.stop_nodes(stop_method)
    with Cluster(current, data):
        assert run_sql(current, data, "replica", "") == compute_dump(first, second)
        assert run_sql(current, data, "primary", third) == compute_dump(first, second, third)
    import_backup(current, directory / "backup", imported)
    with Cluster(current, imported, *no_computes):
        assert run_sql(current, imported, "primary", third) == compute_dump(first, third)
    return "3 dumps"


def run_case(check, released, current, stop_method):
    """Returns whether the case passed."""
    name = f"{released.name} {check.__name__} {stop_method}"
    with tempfile.TemporaryDirectory() as directory:
        try:
            print(f"{name}: equal after {check(released, current, stop_method, Path(directory))}", flush=True)
        except (AssertionError, OSError, subprocess.SubprocessError) as error:
            print(f"{name}: FAILED with {error!r}", flush=True)
            return False
    return True


def main():
    current, *releases = (Path(argument).resolve() for argument in sys.argv[1:])
    assert releases, __doc__
    with ThreadPoolExecutor(4) as executor:
        futures = [
            executor.submit(run_case, check, released, current, stop_method)
            for released in releases
            for check in (check_pages, check_sqlite)
            for stop_method in STOP_METHODS
        ]
    sys.exit(not all(future.result() for future in futures))


if __name__ == "__main__":
    main()
