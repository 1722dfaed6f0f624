"""With `autocommit=False`, `commit(); get_token()` freezes a writable connection's reads at that moment.

In this mode, which Python recommends since 3.12, `commit()` begins the next transaction, and
`porthold_token()` then takes its snapshot. The next SELECT, however much later, misses acknowledged commits, and the next write fails with SQLITE_BUSY_SNAPSHOT. It restarts itself in the Python of `.ci/install`.

--control: `get_token()` is not called.
"""

import os
import sqlite3
import sys

if sys.version_info < (3, 12):
    python_path = "/opt/porthold-python-3.13/bin/python"
    os.execv(python_path, [python_path, *sys.argv])
sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import porthold

with cluster.Cluster("--replicas", 0).create() as nodes:
    other = porthold.connect("bank", nodes.file, isolation_level=None)
    other.executescript("CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (0)")
    connection = porthold.connect("bank", nodes.file, autocommit=False)
    connection.execute("UPDATE accounts SET balance = 100")
    connection.commit()
    if "--control" not in sys.argv:
        connection.get_token()
    other.execute("UPDATE accounts SET balance = 75")
    ((balance,),) = connection.execute("SELECT balance FROM accounts").fetchall()
    try:
        write_result = connection.execute("UPDATE accounts SET balance = balance - 1").rowcount
    except sqlite3.Error as error:
        write_result = error.sqlite_errorname
print(f"after an acknowledged commit of 75: {balance=} {write_result=}")
sys.exit((balance, write_result) != (75, 1))
