"""With transaction_mode=IMMEDIATE, a JDBC payment commits once after an outage, and reports it (SQ1, SQ10).

The driver's `rollback()` ends with a `BEGIN IMMEDIATE`, and it assumes a transaction even if that fails.
`--control` does not stop the primary.
"""

import subprocess

import cluster
import driver_support
import sqlite_support


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        observer = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
        observer.execute("CREATE TABLE payments (amount)")
        parameters = "&timeout_ms=2000&transaction_mode=IMMEDIATE"
        command = driver_support.create_java_command("ImmediatePayments.java", nodes, parameters)
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert process.stdout.readline() == "open\n"
        if not sqlite_support.IS_CONTROL:
            nodes.kill_node("primary")
        print(file=process.stdin, flush=True)
        rollback_result = process.stdout.readline()
        print(rollback_result, end="")
        if not sqlite_support.IS_CONTROL:
            nodes.start_node("primary")
            assert cluster.wait_until(nodes.find_primary, 30) is not None
        output, _ = process.communicate("\n", timeout=90)
        print(output, end="")
        assert process.returncode == 0
        commit_count = output.splitlines().count("committed")
        (row_count,) = observer.execute("SELECT count(*) FROM payments").fetchone()
        print(f"{commit_count=} {row_count=}")
        return int(commit_count != row_count)


sqlite_support.run_main(main)
