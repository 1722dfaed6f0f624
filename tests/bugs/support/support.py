"""Shared by the repros. PYTHONPATH must contain the directory of cluster.py."""

import _sqlite3
import ctypes
import multiprocessing
import os
import re
import secrets
import shutil
import subprocess
import sys
import time
import uuid
from pathlib import Path

import cluster

REMEMBERED_ID_COUNT = 4_000_000
RETRIED_KINDS = ("OVERLOADED", "TIMEOUT", "UNKNOWN", "LOADING", "READONLY")
SQLITE_PROGRAM = """
import sqlite3, sys, support
support.load_extension()
connection = sqlite3.connect(sys.argv[1], uri=True, isolation_level=None)
for line in sys.stdin:
    try:
        print(connection.execute(line).fetchall(), flush=True)
    except sqlite3.Error as error:
        print(f"error: {error}", flush=True)
"""


def load_extension():
    """Loads the libporthold_sqlite.so that is beside PORTHOLD_BIN."""
    library = os.path.join(os.path.dirname(os.path.abspath(cluster.BINARY)), "libporthold_sqlite")
    host, handle = ctypes.CDLL(getattr(_sqlite3, "__file__", None)), ctypes.c_void_p()
    host.sqlite3_open(b":memory:", ctypes.byref(handle))
    host.sqlite3_enable_load_extension(handle, 1)
    assert host.sqlite3_load_extension(handle, library.encode(), None, None) == 0, (
        f"library={library}"
    )


def create_uuid_v7(offset_seconds=0):
    unix_ms = time.time_ns() // 1_000_000 + 1000 * offset_seconds
    value = unix_ms << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)
    return str(uuid.UUID(int=value))


def call_with_retry(nodes, name, *arguments, timeout=30):
    """Resends a command until its reply is final, or for `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            connection = nodes.connect(name)
            reply = connection.call(*arguments)
            connection.close()
        except OSError as error:
            reply = cluster.ReplyError(f"UNKNOWN {error}")
        is_transient = isinstance(reply, cluster.ReplyError) and reply.kind in RETRIED_KINDS
        if not is_transient or time.monotonic() > deadline:
            return reply
        time.sleep(0.05)


def commit_until_refused(nodes, name, *arguments):
    """Resends a commit for 60 s, since no refusal is final. It must succeed, or name the log's refusal."""
    reply = call_with_retry(nodes, name, *arguments, timeout=60)
    is_refused = isinstance(reply, cluster.ReplyError) and "incarnation" in reply
    assert isinstance(reply, int) or is_refused, f"neither committed nor refused: {reply=}"
    return reply


def exit_with_result(has_passed, message):
    print(message)
    sys.exit(0 if has_passed else 1)


def run_shell(command):
    subprocess.run(command, shell=True, check=True)


def replace_file(target, directory, text):
    """Bind-mounts a new file with `text` over `target`, in the script's mount namespace."""
    source = Path(directory, Path(target).name)
    source.write_text(text)
    subprocess.run(["mount", "--bind", source, target], check=True)
    return source


def try_commit(nodes, page=7):
    """Adds 1 to the i64 at offset 0 of `page`, with no resend. Returns whether that succeeded."""
    reply = nodes.try_call("primary", "TXN.COMMIT", uuid.uuid4().hex, "ADD", page, 0, 1)
    return isinstance(reply, int)


def write_random_pages(nodes, page_count):
    """Fills pages 0 to `page_count` with random bytes, 128 in each commit. Returns the last LSN."""
    connection = nodes.connect("primary", 40)
    for first_page in range(0, page_count, 128):
        command = ["TXN.COMMIT", uuid.uuid4().hex, "TIMEOUT", 30000]
        for page in range(first_page, first_page + 128):
            command += ["WRITE", page, 0, os.urandom(cluster.PAGE_SIZE)]
        lsn = connection.check_call(*command)
    return lsn


def read_number(nodes, name, page, *position):
    """Returns the i64 at offset 0 of `page`, or the error reply."""
    reply = call_with_retry(nodes, name, "PAGE.READ", *position, "FORMAT", "I64", page, 0, 8)
    return reply if isinstance(reply, cluster.ReplyError) else int(reply[1][1])


def send_filler(endpoint, commit_count, since):
    """Commits one-byte writes. With `since`, they name an LSN, in a way that no release refuses for its budget."""
    connection, prefix = cluster.Connection(endpoint, 120), secrets.token_hex(4).encode()
    options = ["SINCE", b"S" * 19] if since else []
    id_prefix = b"since-lsn:" + b"S" * 19 + b":" if since else b""
    template = cluster.encode_command(
        ["TXN.COMMIT", id_prefix + b"I" * 18, *options, "TIMEOUT", 60000, "WRITE", 9000, 0, "x"]
    )
    template = template.replace(b"I" * 18, prefix + b"%010d")
    sent_count = committed_count = 0
    lsn = connection.call("PAGE.READ", 0, 0, 0)[0]
    while committed_count < commit_count:
        batch_template = template.replace(b"S" * 19, b"%019d" % lsn)
        connection.socket.sendall(
            b"".join(batch_template % index for index in range(sent_count, sent_count + 1000))
        )
        sent_count += 1000
        for _ in range(1000):
            line = connection.input.readline()
            if line[:1] == b":":
                committed_count, lsn = committed_count + 1, int(line[1:])
            else:
                assert line[1:].decode().split()[0] in RETRIED_KINDS, f"reply={line!r}"


def commit_filler(nodes, name, commit_count, since=True):
    process_count = 4
    with multiprocessing.Pool(process_count) as pool:
        pool.starmap(
            send_filler,
            [(nodes.endpoints[name], commit_count // process_count, since)] * process_count,
        )


def kill_nodes(nodes, names):
    for name in list(names):
        nodes.kill_node(name)


def start_nodes(nodes, names):
    for name in names:
        nodes.start_node(name)


def copy_directories(nodes, names, source, destination):
    """Replaces the stopped nodes' directories in `destination`, which is relative to the cluster's."""
    for name in names:
        target = os.path.join(nodes.directory, destination, name)
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(os.path.join(nodes.directory, source, name), target)


def create_incarnation(nodes, above_lsn=None):
    """Gives the cluster file a new incarnation. The log nodes must be stopped."""
    options = [] if above_lsn is None else ["--above", str(above_lsn)]
    directory = os.path.join(nodes.directory, nodes.logs[0])
    command = [cluster.BINARY, "new-incarnation", directory, "--cluster", nodes.file, *options]
    subprocess.run(command, check=True)


def mark_restored(nodes, above_lsn=None):
    """Creates an incarnation, and marks each stopped log node's directory as its own machine would."""
    create_incarnation(nodes, above_lsn)
    for name in nodes.logs:
        directory = os.path.join(nodes.directory, name)
        command = [cluster.BINARY, "mark-restored", directory, "--cluster", nodes.file]
        subprocess.run(command, check=True)


def forget_restore_lsns(nodes):
    """Removes the last restore's LSNs from the cluster file, so that the next can continue below them."""
    path = Path(nodes.file)
    path.write_text(re.sub(r"(?m)^restore_lsns = .*\n", "", path.read_text()))


def copy_incarnation(nodes, path):
    """Gives the application's cluster file `path` the incarnation of `nodes`."""
    pattern = re.compile(r"(?m)^incarnation = .*$")
    line = pattern.search(Path(nodes.file).read_text())[0]
    Path(path).write_text(pattern.sub(line, Path(path).read_text()))


def set_clock_offset(nodes, name, offset_seconds):
    """Steps one node's wall clock. The first call must precede its start. Requires FAKETIME_LIBRARY."""
    path = os.path.join(nodes.directory, f"{name}.clock")
    with open(f"{path}.new", "w") as output:
        output.write(f"{offset_seconds:+d}\n")
    os.replace(f"{path}.new", path)
    nodes.prefixes[name] = [
        "env",
        f"LD_PRELOAD={os.environ['FAKETIME_LIBRARY']}",
        f"FAKETIME_TIMESTAMP_FILE={path}",
        "FAKETIME_CACHE_DURATION=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_DISABLE_SHM=1",
    ]


def compute_crc32c(data):
    table = list(range(256))
    for _ in range(8):
        table = [value >> 1 ^ 0x82F63B78 * (value & 1) for value in table]
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum = checksum >> 8 ^ table[checksum & 255 ^ byte]
    return checksum ^ 0xFFFFFFFF


def start_sqlite_process(uri):
    return subprocess.Popen(
        [sys.executable, "-c", SQLITE_PROGRAM, uri],
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env={**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)},
    )


def execute_in_process(process, sql):
    """Returns the rows or the error, as text."""
    print(sql, file=process.stdin, flush=True)
    return process.stdout.readline().strip()
