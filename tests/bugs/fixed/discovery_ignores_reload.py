"""After page nodes move and every node gets SIGHUP, a new SQLite connection by `address=` gets their old addresses.

With --control, the node that the connection asks is restarted first.
"""

import signal
import sqlite3
import sys
import time

from cluster import Cluster
from support import load_extension


def require_ready(cluster):
    if cluster.wait_ready(30) is None:
        print(f"expected ready nodes; actual unready={cluster.list_unready()}")
        sys.exit(2)


def execute_sql(parameters, sql):
    try:
        connection = sqlite3.connect(
            f"file:bank?vfs=porthold&timeout_ms=4000&{parameters}", uri=True, isolation_level=None
        )
        try:
            return connection.execute(sql).fetchall()
        finally:
            connection.close()
    except sqlite3.Error as error:
        return repr(error)


load_extension()
with Cluster("--replicas", 0, "--no-primary", "--cache-size", "8MiB") as cluster:
    for name in cluster.nodes:
        cluster.start_node(name, "--create")
    require_ready(cluster)
    if result := execute_sql(
        f"cluster={cluster.file}&role=primary", "CREATE TABLE account AS SELECT 100 AS balance"
    ):
        print(f"expected a new table; actual {result}")
        sys.exit(2)
    for name in cluster.pages:
        cluster.kill_node(name, signal.SIGTERM)
        text = (
            open(cluster.file)
            .read()
            .replace(f':{cluster.ports[name]}"', f':{cluster.ports[name] + 50}"')
        )
        with open(cluster.file, "w") as file:
            file.write(text)
        for other_name in cluster.processes:
            cluster.signal_node(other_name, signal.SIGHUP)
        cluster.start_node(name)
        require_ready(cluster)
    if "--control" in sys.argv:
        cluster.kill_node("log-0", signal.SIGTERM)
        cluster.start_node("log-0")
        require_ready(cluster)
    time.sleep(1)
    by_address, by_file = (
        execute_sql(f"{source}&role=replica", "SELECT balance FROM account")
        for source in (
            f"address={cluster.nodes['log-0']['admin_address']}",
            f"cluster={cluster.file}",
        )
    )
print(f"expected [(100,)]; actual by_file={by_file} by_address={by_address}")
sys.exit(2 if by_file != [(100,)] else int(by_address != by_file))
