"""After both page copies are replaced at new addresses, a running SQLite process never reads again (V1).

Even a new connection, which names the edited cluster file, fails. With --control the replacements
keep their addresses.
"""

import shutil
import signal
import sqlite3
import sys
import time
from pathlib import Path

from cluster import Cluster
from support import execute_in_process, load_extension, start_sqlite_process

load_extension()
with Cluster("--replicas", 0, "--no-primary") as cluster:
    for name in cluster.nodes:
        cluster.start_node(name, "--create")
    assert cluster.wait_ready(30) is not None
    uri = f"file:bank?vfs=porthold&timeout_ms=3000&cluster={cluster.file}"
    writer = start_sqlite_process(f"{uri}&role=primary")
    for sql in (
        "CREATE TABLE account AS SELECT 100 AS balance",
        "CREATE TABLE filler AS SELECT randomblob(20000000) AS data",
        "CREATE TABLE other AS SELECT 7 AS balance",
    ):
        assert execute_in_process(writer, sql) == "[]"
    writer.stdin.close()
    writer.wait()
    time.sleep(1)
    connection = sqlite3.connect(f"{uri}&role=replica", uri=True)
    assert connection.execute("SELECT balance FROM account").fetchall() == [(100,)]
    for name in cluster.pages:
        cluster.kill_node(name, signal.SIGTERM)
        shutil.rmtree(f"{cluster.directory}/{name}")
        if "--control" not in sys.argv:
            path, port = Path(cluster.file), cluster.ports[name]
            path.write_text(path.read_text().replace(f':{port}"', f':{port + 50}"'))
        for other_name in cluster.processes:
            cluster.signal_node(other_name, signal.SIGHUP)
        cluster.start_node(name)
        assert cluster.wait_ready(30) is not None
    sql = "SELECT balance, length(hex(data)) FROM other, filler"
    expected = [(7, 40000000)]
    reader = start_sqlite_process(f"{uri}&role=replica")
    assert execute_in_process(reader, sql) == str(expected)
    reader.kill()
    actual, deadline = None, time.monotonic() + 15
    while actual != expected and time.monotonic() < deadline:
        try:
            actual = sqlite3.connect(f"{uri}&role=replica", uri=True).execute(sql).fetchall()
        except sqlite3.Error as error:
            actual = repr(error)
print(f"expected {expected} on a new connection; actual {actual}")
sys.exit(actual != expected)
