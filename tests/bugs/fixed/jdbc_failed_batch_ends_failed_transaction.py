"""After a failed `executeBatch`, the rest of a transaction that began with the SQL text BEGIN commits alone.

The driver runs its `begin;` and `commit;` probe in a `finally` block of `executeBatch`. That is a "BEGIN directly
after an error", which ends the failed transaction. The fault is one cache miss while the page nodes are paused.
`--control` has the same fault, but calls `executeUpdate` instead of `executeBatch`.
"""

import os
import subprocess

import cluster
import driver_support
import sqlite_support


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        observer = sqlite_support.connect_database(nodes.file, "node=primary&role=primary")
        observer.execute("CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, padding BLOB)")
        observer.execute(
            "WITH ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 2000) "
            "INSERT INTO accounts SELECT id, 0, randomblob(1000) FROM ids"
        )
        nodes.kill_node("replica-0")
        for path in nodes.list_shared_files("replica-0"):
            os.unlink(path)
        nodes.start_node("replica-0")
        assert nodes.wait_ready(30) is not None
        command = driver_support.create_java_command("BatchPayments.java", nodes, "&timeout_ms=2000")
        environment = os.environ | ({"SKIPS_BATCH": "1"} if sqlite_support.IS_CONTROL else {})
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)
        assert process.stdout.readline() == "open\n"
        with sqlite_support.pause_nodes(nodes, nodes.pages):
            print(file=process.stdin, flush=True)
            line = process.stdout.readline()
        print(line, end="")
        assert line.startswith("first attempt failed"), "the page was cached"
        print(process.communicate("\n", timeout=60)[0], end="")
        (balance_sum,) = observer.execute("SELECT sum(balance) FROM accounts").fetchone()
    print(f"{balance_sum=}")
    return int(balance_sum != 0)


sqlite_support.run_main(main)
