"""After a pause that stops the machine's clock, SQLite returns the balance of a replaced primary.

A suspended virtual machine resumes with the clock that it had. Here the primary's node is stopped and
replaced, and its reader continues in a forked child whose boot clock is set back by the pause. That
child is in another time namespace than the node, so the C API must not give it a MIN snapshot either.

--control: the clock is not set back.
"""

import ctypes
import math
import os
import sqlite3
import time
from pathlib import Path

import cluster
import support
from sqlite_support import IS_CONTROL, connect_database, run_main

CLONE_NEWTIME = 0x80
library = ctypes.CDLL(str(Path(cluster.BINARY).with_name("libporthold_ffi.so")))


def read_balance(connection: sqlite3.Connection) -> int | None:
    try:
        return connection.execute("SELECT balance FROM accounts").fetchall()[0][0]
    except sqlite3.OperationalError:
        return None


def has_min_snapshot(reader: ctypes.c_void_p) -> bool:
    snapshot = ctypes.byref(ctypes.c_uint64())
    return library.porthold_take_snapshot(reader, None, 0, ctypes.c_uint64(0), snapshot) == 0


def fork_with_clock_offset(offset_seconds: int) -> int:
    assert ctypes.CDLL(None).unshare(CLONE_NEWTIME) == 0, "cannot create a time namespace"
    Path("/proc/self/timens_offsets").write_text(f"boottime {offset_seconds} 0")
    return os.fork()


def main() -> int:
    with cluster.Cluster("--replicas", 1, "--candidates", 1, "--shards", 1).create() as nodes:
        # A commit of this process would advance its session.
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&node=replica-0&role=primary"
        writer = support.start_sqlite_process(uri)
        support.execute_in_process(writer, "CREATE TABLE accounts AS SELECT 100 AS balance")
        connection = connect_database(nodes.file, "node=primary&role=primary&timeout_ms=2000")
        reader = ctypes.c_void_p()
        status = library.porthold_attach(nodes.file.encode(), b"primary", None, ctypes.byref(reader))
        assert status == 0 and has_min_snapshot(reader), f"{status=}"
        paused_at = time.monotonic()
        assert [read_balance(connection) for _ in range(3)] == [100] * 3
        cluster.pause_process(nodes.processes["primary"])
        wait_s = cluster.wait_until(lambda: nodes.get_admin("replica-0", "/primary"), 30)
        assert wait_s is not None, "no failover"
        result = support.execute_in_process(writer, "UPDATE accounts SET balance = 0")
        assert result == "[]", f"{result=}"
        # The node's `max_staleness` of 5 s passes.
        time.sleep(6)
        pause_seconds = math.ceil(time.monotonic() - paused_at) + 1
        if process_id := fork_with_clock_offset(0 if IS_CONTROL else -pause_seconds):
            return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
        balance, has_snapshot = read_balance(connection), has_min_snapshot(reader)
        print(f"expected: no result; actual: {balance=} {has_snapshot=}", flush=True)
        os._exit(int(balance is not None or has_snapshot))


run_main(main)
