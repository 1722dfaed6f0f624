"""Runs payment programs on drivers that track their own transaction."""

import signal
import subprocess
from pathlib import Path

import cluster
import sqlite_support


def create_java_command(file_name, nodes, parameters=""):
    """Runs a program of this directory with Debian's libxerial-sqlite-jdbc-java."""
    (jni_directory,) = Path("/usr/lib").glob("*/jni")
    return [
        # The JVM names a file in /tmp by its process id, which repeats in each namespace.
        "java", "-XX:-UsePerfData", "-cp", "/usr/share/java/sqlite-jdbc.jar", f"-Djava.library.path={jni_directory}",
        Path(__file__).with_name(file_name),
        Path(cluster.BINARY).with_name("libporthold_sqlite.so"),
        f"file:bank?vfs=porthold&cluster={nodes.file}&node=replica-0&role=primary{parameters}",
    ]


def check_payment_program(create_command, environment=None):
    """The program's first transaction is open during a restart of the primary."""
    with cluster.Cluster("--replicas", 1).create() as nodes:
        observer = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
        observer.execute("CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER)")
        observer.execute("INSERT INTO accounts VALUES (1, 100), (2, 0)")
        process = subprocess.Popen(
            create_command(nodes), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment
        )
        assert process.stdout.readline() == "open\n"
        if not sqlite_support.IS_CONTROL:
            nodes.kill_node("primary", signal.SIGKILL)
            nodes.start_node("primary")
            assert cluster.wait_until(nodes.find_primary, 30) is not None
        output, _ = process.communicate("\n", timeout=90)
        print(output, end="")
        assert process.returncode == 0
        assert sqlite_support.IS_CONTROL or "failed" in output, "the restart failed no transaction"
        commit_count = output.splitlines().count("committed")
        balances = [row[0] for row in observer.execute("SELECT balance FROM accounts ORDER BY id")]
        expected = [100 - 25 * commit_count, 25 * commit_count]
        print(f"{commit_count=} {expected=} {balances=}")
        return int(commit_count != 1 or balances != expected)
