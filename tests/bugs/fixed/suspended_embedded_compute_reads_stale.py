"""Neither a replaced SQLite primary nor a replica past max_staleness reads stale data after its machine resumes from a suspend.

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


def read_after_suspend(role):
    with cluster.Cluster("--replicas", 0, "--no-primary") as nodes:
        for name in nodes.nodes:
            nodes.start_node(name, "--create")
        assert nodes.wait_ready(60) is not None
        library, offset_path = f"{nodes.directory}/suspend.so", f"{nodes.directory}/suspended"
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SOURCE, text=True, check=True)
        open(offset_path, "wb").write(bytes(8))
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&timeout_ms=3000"
        creator = sqlite3.connect(f"{uri}&role=primary", uri=True, isolation_level=None)
        creator.execute("CREATE TABLE account AS SELECT 100 AS balance")
        creator.close()
        os.environ.update(LD_PRELOAD=library, SUSPEND_FILE=offset_path)
        with support.start_sqlite_process(f"{uri}&role={role}") as reader:
            del os.environ["LD_PRELOAD"]
            assert support.execute_in_process(reader, "SELECT balance FROM account") == "[(100,)]"
            cluster.pause_process(reader)
            time.sleep(0.02)
            start_ns = time.monotonic_ns()
            try:
                writer = sqlite3.connect(f"{uri}&role=primary&takeover=1", uri=True, isolation_level=None)
                writer.execute("UPDATE account SET balance = 0")
                writer.close()
                # Without the log, only a reader that trusts its clock can answer.
                support.kill_nodes(nodes, nodes.logs)
                time.sleep(6)
                print("SELECT balance FROM account", file=reader.stdin, flush=True)
                if "--control" not in sys.argv:
                    with open(offset_path, "r+b") as offset_file:
                        offset_file.write(struct.pack("q", time.monotonic_ns() - start_ns))
            finally:
                reader.send_signal(signal.SIGCONT)
            rows = reader.stdout.readline().strip()
            reader.kill()
    return rows


support.load_extension()
replies = [read_after_suspend(role) for role in ("primary", "replica")]
print(f"expected two errors, 6 s after the last contact with the log; actual {replies}")
sys.exit(not all(reply.startswith("error") for reply in replies))
