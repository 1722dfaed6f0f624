"""After one failed `setAutoCommit(false)`, a HikariCP connection acknowledges writes that never commit (SQ1).

The program uses Spring, with `transaction_mode=IMMEDIATE`. In the cases "lock" and "outage", its first transaction cannot
begin. The others use plain JDBC, and fail the `rollback()` of the pool's `close()`, which then does not reset the mode:
"close" kills the primary in a transaction, and "conflict" violates ON CONFLICT ROLLBACK. `--control` has no trigger.
It needs libhikaricp-java and libspring-jdbc-java.
"""

import sqlite3
import subprocess

import cluster
import driver_support
import sqlite_support

JAR_NAMES = ["HikariCP", "commons-logging", *(f"spring3-{name}" for name in ("beans", "core", "jdbc", "transaction"))]


def start_program(nodes, case):
    command = driver_support.create_java_command("PooledOrders.java", nodes, "&timeout_ms=2000")
    jar_paths = [f"/usr/share/java/{name}.jar" for name in JAR_NAMES]
    command[3] = ":".join([command[3], "/usr/share/java/slf4j-api.jar", "/usr/share/java/slf4j-nop.jar", *jar_paths])
    command.append("DEFERRED" if case == "conflict" else "IMMEDIATE")
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)


def has_lost_write(case):
    with cluster.Cluster("--replicas", 1).create() as nodes:
        observer = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
        observer.execute("CREATE TABLE orders (kind TEXT NOT NULL ON CONFLICT ROLLBACK)")
        process = start_program(nodes, case)
        results = []

        def run_command(command):
            print(command, file=process.stdin)
            results.append(process.stdout.readline().strip())
            print(f"{command}: {results[-1][:220]}")
            return results[-1] == "ok"

        assert run_command("insert")
        if case == "control":
            assert run_command("transaction")
        elif case == "conflict":
            assert not run_command("conflict")
        elif case in ("outage", "close"):
            if case == "close":
                run_command("paused")
            nodes.kill_node("primary")
            assert not run_command("continue" if case == "close" else "transaction")
            nodes.start_node("primary")
            assert cluster.wait_until(nodes.find_primary, 30) is not None
        else:
            observer.execute("BEGIN IMMEDIATE")
            assert not run_command("transaction")
            observer.execute("ROLLBACK")
        for _ in range(3):
            run_command("insert")
        try:
            observer.execute("BEGIN IMMEDIATE").execute("ROLLBACK")
        except sqlite3.OperationalError as error:
            print(f"another writer, while the pool is idle: {error}")
        process.communicate(timeout=60)
        acknowledged_count = results.count("ok")
        (row_count,) = observer.execute("SELECT count(*) FROM orders").fetchone()
        print(f"{case=} {acknowledged_count=} {row_count=}")
        return acknowledged_count != row_count


def main():
    cases = ["control"] if sqlite_support.IS_CONTROL else ["lock", "outage", "close", "conflict"]
    return int(any(map(has_lost_write, cases)))


sqlite_support.run_main(main)
