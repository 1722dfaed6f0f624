"""A SQLite process pays, and its read-only connection to a lagging replica still shows the old balance.

Each case gives the writer another attachment than the reader, and so another session.

--control: both connections name the same node and the same unchanged cluster file.
"""

import os

from cluster import Cluster
from sqlite_support import IS_CONTROL, connect_database, run_main

CASES = "other node", "changed cluster file", "other path", "embedded reader"


def read_balance(connection):
    return connection.execute("SELECT balance FROM accounts").fetchall()[0][0]


def connect_writer(nodes, case):
    cluster_file, node = nodes.file, "replica-0"
    if case in ("other node", "embedded reader"):
        node = "primary"
    elif case == "changed cluster file":
        with open(nodes.file, "a") as file:
            file.write("# An operator's edit, such as for a new replica.\n")
    elif case == "other path":
        cluster_file = f"{nodes.directory}/replica-0/../{os.path.basename(nodes.file)}"
    return connect_database(cluster_file, f"role=primary&node={node}")


def count_stale_reads(nodes, case):
    """Reads right after each commit, while `log_stream_delay` keeps the replica behind."""
    parameters = "role=replica" if case == "embedded reader" else "role=replica&node=replica-0"
    reader, writer = connect_database(nodes.file, parameters), connect_writer(nodes, case)
    stale_count = 0
    for balance in range(1, 11):
        writer.execute("UPDATE accounts SET balance = ?", [balance])
        stale_count += read_balance(reader) != balance
    reader.close()
    writer.close()
    return stale_count


def main():
    with Cluster("--replicas", 1, "--log-stream-delay", "50ms").create() as nodes:
        connection = connect_database(nodes.file, "role=primary&node=primary")
        connection.executescript("CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (0)")
        connection.close()
        cases = ["same attachment"] if IS_CONTROL else CASES
        stale_counts = {case: count_stale_reads(nodes, case) for case in cases}
    stale_count = sum(stale_counts.values())
    print(f"expected: stale_count=0; actual: stale_count={stale_count} {stale_counts}")
    return int(stale_count > 0)


run_main(main)
