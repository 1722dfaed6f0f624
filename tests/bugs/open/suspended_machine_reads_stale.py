"""A replaced SQLite primary reads stale data after its machine resumes from a suspend (firezone/firezone 14143).

Linux stops CLOCK_MONOTONIC during a suspend, while CLOCK_BOOTTIME and the wall clock go on. The script stops the process, and
a preloaded library subtracts that time from its CLOCK_MONOTONIC. The control only stops the process.
"""

import os
import signal
import sqlite3
import struct
import subprocess
import sys
import time

import cluster
import support

SOURCE = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *suspended_ns;
__attribute__((constructor)) static void map_offset(void) {
    suspended_ns = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SUSPEND_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *value) {
    int status = syscall(SYS_clock_gettime, clock, value);
    if (suspended_ns && (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_MONOTONIC_RAW)) {
        long ns = value->tv_sec * 1000000000L + value->tv_nsec - *suspended_ns;
        value->tv_sec = ns / 1000000000L, value->tv_nsec = ns % 1000000000L;
    }
    return status;
}
"""
support.load_extension()
with cluster.Cluster("--replicas", 0, "--no-primary") as nodes:
    for name in nodes.nodes:
        nodes.start_node(name, "--create")
    assert nodes.wait_ready(60) is not None
    library, offset_path = f"{nodes.directory}/suspend.so", f"{nodes.directory}/suspended"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SOURCE, text=True, check=True
    )
    open(offset_path, "wb").write(bytes(8))
    uri = f"file:bank?vfs=porthold&role=primary&cluster={nodes.file}&timeout_ms=3000"
    os.environ.update(LD_PRELOAD=library, SUSPEND_FILE=offset_path)
    with support.start_sqlite_process(uri) as first_writer:
        del os.environ["LD_PRELOAD"]
        assert (
            support.execute_in_process(
                first_writer, "CREATE TABLE account AS SELECT 100 AS balance"
            )
            == "[]"
        )
        assert support.execute_in_process(first_writer, "SELECT balance FROM account") == "[(100,)]"
        first_writer.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        start_ns = time.monotonic_ns()
        try:
            second_writer = sqlite3.connect(f"{uri}&takeover=1", uri=True, isolation_level=None)
            second_writer.execute("UPDATE account SET balance = 0")
            time.sleep(6)
            print("SELECT balance FROM account", file=first_writer.stdin, flush=True)
            if "--control" not in sys.argv:
                with open(offset_path, "r+b") as offset_file:
                    offset_file.write(struct.pack("q", time.monotonic_ns() - start_ns))
        finally:
            first_writer.send_signal(signal.SIGCONT)
        rows = first_writer.stdout.readline().strip()
        second_writer.close()
        first_writer.kill()
print(f"expected [(0,)] or an error, 6 s after the commit; actual {rows}")
sys.exit(rows == "[(100,)]")
