"""Opening SQLite without `node=` aborts the application's process if no thread can start.

`run_outside_runtime` calls `Scope::spawn`, which panics on failure. The open should return an error.

--control: the limit is not lowered.
"""

import multiprocessing
import os
import resource
import sqlite3
import sys

from sqlite_support import IS_CONTROL, connect_database
from support import load_extension
from thread_limit_support import USER_ID, create_unprivileged_cluster


def open_embedded_database(cluster_file):
    os.setuid(USER_ID)
    if not IS_CONTROL:
        resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
    try:
        connect_database(cluster_file, "role=primary&takeover=1").close()
    except sqlite3.OperationalError:
        assert not IS_CONTROL, "the open failed without a limit"


load_extension()
with create_unprivileged_cluster("--replicas", 0, "--cache-size", "8MiB") as nodes:
    process = multiprocessing.Process(target=open_embedded_database, args=[nodes.file])
    process.start()
    process.join()
print(f"expected: exit_code=0; actual: exit_code={process.exitcode}")
sys.exit(process.exitcode != 0)
