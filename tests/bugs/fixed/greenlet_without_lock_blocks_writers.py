"""Under gevent, a connection that holds no write lock makes every other greenlet's write fail with SQLITE_BUSY.

`WriterQueue` takes any statement that may write for a holder, until its transaction ends. `--control` ends the first
connection's transaction before the write.
"""

import os
import subprocess
import sys

import cluster
import support

PROGRAM = """
from gevent import monkey
monkey.patch_all()
import gevent, porthold, sqlite3, sys

def connect(cluster_file=sys.argv[1], **options):
    return porthold.connect("bank", cluster_file, node="primary", timeout=2, **options)

def fill_temporary_table():
    connection = connect(read_only=True)
    connection.execute("CREATE TEMP TABLE selected_ids (id)")
    connection.execute("INSERT INTO selected_ids VALUES (1)")
    return connection

def write_other_cluster():
    connection = connect(sys.argv[2])
    connection.execute("INSERT INTO payments VALUES (1)")
    return connection

for cluster_file in sys.argv[1:3]:
    connect(cluster_file).execute("CREATE TABLE payments (amount)")
writer, results = connect(isolation_level=None), {}
for start_transaction in (fill_temporary_table, write_other_cluster):
    connection = gevent.spawn(start_transaction).get()
    if "--control" in sys.argv:
        connection.commit()
    try:
        writer.execute("INSERT INTO payments VALUES (1)")
        results[start_transaction.__name__] = "ok"
    except sqlite3.OperationalError as error:
        results[start_transaction.__name__] = str(error)
    connection.close()
print(results)
sys.exit(set(results.values()) != {"ok"})
"""
OPTIONS = ["--replicas", 0, "--shards", 1, "--cache-size", "8MiB"]

with cluster.Cluster(*OPTIONS).create() as nodes, cluster.Cluster(*OPTIONS).create() as other_nodes:
    environment = os.environ | {"PYTHONPATH": os.environ["PYTHON_PACKAGES"]}
    command = [sys.executable, "-c", PROGRAM, nodes.file, other_nodes.file, *sys.argv[1:]]
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert not result.stderr, result.stderr
    support.exit_with_result(result.returncode == 0, f"expected: both writes succeed; actual: {result.stdout}")
