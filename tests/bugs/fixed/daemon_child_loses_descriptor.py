"""In a daemonized child, SQLite with `node=` closes a descriptor of the application, whose writes then go to the node's socket.

The parent queries, closes its only connection and forks. The child closes every descriptor, as daemon(7) says, opens its audit files, and connects.
The library still has the parent's reader, and closes that reader's descriptor number, which is now an audit file's. Its new socket takes the number.
The child's write reports success, and the file stays empty. With --control, the parent does not connect before the fork.
"""

import subprocess
import sys

import cluster
import support

PROGRAM = """
import os, sqlite3, sys, support
uri, directory, mode = sys.argv[1:]
support.load_extension()

def query_database():
    connection = sqlite3.connect(uri, uri=True)
    connection.execute("SELECT count(*) FROM sqlite_schema").fetchall()
    return connection

if mode != "control":
    query_database().close()
if os.fork():
    sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
os.closerange(3, 1024)
files = [open(f"{directory}/audit-{index}", "wb", 0) for index in range(8)]
connection = query_database()
for file in files:
    try:
        result = file.write(b"payment 1\\n")
    except OSError as error:
        result = error
    if os.path.getsize(file.name) != 10:
        print(f"descriptor={file.fileno()} write_result={result} file_bytes={os.path.getsize(file.name)}", flush=True)
os._exit(0)
"""

with cluster.Cluster("--replicas", 0, "--shards", 1, "--cache-size", "8MiB").create() as nodes:
    uri = f"file:bank?vfs=porthold&cluster={nodes.file}&node=primary&role=primary"
    mode = "control" if "--control" in sys.argv else "trigger"
    result = subprocess.run([sys.executable, "-c", PROGRAM, uri, nodes.directory, mode], capture_output=True, text=True, timeout=60)
    assert result.returncode == 0, f"{result=}"
    lost_writes = result.stdout.splitlines()
    support.exit_with_result(not lost_writes, f"expected: each audit file has its 10 bytes; actual: {lost_writes=}")
