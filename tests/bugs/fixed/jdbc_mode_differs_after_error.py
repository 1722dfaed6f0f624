"""After a failed `commit()`, `rollback()` or `setAutoCommit()`, SQLite is not in the mode that JDBC assumes (SQ1).

Statements of a transaction then commit alone, or a write in autocommit mode succeeds with no commit.
`--control` runs only the cases in which no such call fails.
"""

import signal
import subprocess

import cluster
import driver_support
import sqlite_support

INSERT = "INSERT INTO payments (amount) VALUES (25)"
INSERT_ORPHAN = "INSERT INTO payments (parent) VALUES (-1)"
INSERT_OR_ROLLBACK = "INSERT OR ROLLBACK INTO payments (amount) VALUES (NULL)"
# A step is a command, which must fail if it starts with "!", an event, or the expected number of committed rows.
TRANSACTION = [INSERT, 0, "rollback()", 0, INSERT, INSERT, 0, "commit()", 2, "setAutoCommit(true)"]
AUTOCOMMIT = [INSERT, 1]
LOST_WRITE = ["setAutoCommit(false)", INSERT, "restart"]
CONTROL_CASES = {"no error": ["setAutoCommit(false)", *TRANSACTION]}
CASES = {
    "failed commit": [*LOST_WRITE, "!commit()", *TRANSACTION],
    "repeated commit": [*LOST_WRITE, "!commit()", "SELECT 1", "!commit()", "!commit()", *TRANSACTION],
    "read after a failed commit": [*LOST_WRITE, "!commit()", "SELECT * FROM payments", "commit()", *TRANSACTION],
    "cleanup after a failed commit": [*LOST_WRITE, "!commit()", "!setAutoCommit(true)", *AUTOCOMMIT],
    "failed change of mode": [*LOST_WRITE, "!setAutoCommit(true)", *AUTOCOMMIT],
    "foreign key at a change of mode": ["setAutoCommit(false)", INSERT_ORPHAN, "!setAutoCommit(true)", *AUTOCOMMIT],
    "foreign key at a commit": ["setAutoCommit(false)", INSERT_ORPHAN, "!commit()", "!commit()", "rollback()", *TRANSACTION],
    "rollback of no transaction": ["setAutoCommit(false)", f"!{INSERT_OR_ROLLBACK}", "rollback()", *TRANSACTION],
    "conflict under a savepoint": ["setSavepoint()", f"!{INSERT_OR_ROLLBACK}", f"!{INSERT}", "rollback()", *TRANSACTION],
    "write after a conflict": ["setAutoCommit(false)", f"!{INSERT_OR_ROLLBACK}", f"!{INSERT}", "rollback()", *TRANSACTION],
}
IMMEDIATE_CASES = {
    "lost lock of an empty transaction": [
        "setAutoCommit(false)", INSERT, "commit()", "restart", "setAutoCommit(true)", 1, INSERT, 2
    ],
    "lost write at a change of mode": [*LOST_WRITE, "!setAutoCommit(true)", *AUTOCOMMIT],
    "busy change of mode": ["lock", "setAutoCommit(false)", "unlock", *TRANSACTION],
    "busy rollback": ["lock", "setAutoCommit(false)", f"!{INSERT}", "rollback()", "unlock", *TRANSACTION],
    "busy commit": ["lock", "setAutoCommit(false)", "commit()", "unlock", *TRANSACTION],
}


def find_wrong_step(nodes, observer, process, steps):
    def run_command(command):
        print(command, file=process.stdin, flush=True)
        return process.stdout.readline().strip()

    for index, step in enumerate(steps):
        if isinstance(step, int):
            (row_count,) = observer.execute("SELECT count(*) FROM payments").fetchone()
            if row_count != step:
                return f"{index=} expected={step} {row_count=}"
        elif step == "restart":
            nodes.kill_node("primary", signal.SIGKILL)
            nodes.start_node("primary")
            assert cluster.wait_until(nodes.find_primary, 60) is not None
        elif step == "lock":
            assert run_command("PRAGMA busy_timeout=0") == "ok"
            observer.execute("BEGIN IMMEDIATE")
        elif step == "unlock":
            observer.execute("ROLLBACK")
            assert run_command("PRAGMA busy_timeout=60000") == "ok"
        elif ((result := run_command(step.removeprefix("!"))) != "ok") != step.startswith("!"):
            return f"{index=} {step=} {result=}"
    return None


def check_cases(nodes, observer, cases, parameters):
    """Returns the first wrong step. All cases use one connection, which each leaves in autocommit mode."""
    parameters += "&timeout_ms=60000&busy_timeout=60000&foreign_keys=true"
    command = driver_support.create_java_command("JdbcShell.java", nodes, parameters)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        for name, steps in cases.items():
            if wrong_step := find_wrong_step(nodes, observer, process, ["DELETE FROM payments", *steps]):
                observer.rollback()
                return f"{name}: {wrong_step}"
    return None


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        parameters = "node=replica-0&role=primary&timeout_ms=60000"
        observer = sqlite_support.connect_database(nodes.file, parameters, timeout=60)
        observer.execute(
            "CREATE TABLE payments (id INTEGER PRIMARY KEY, amount NOT NULL DEFAULT 0,"
            " parent REFERENCES payments DEFERRABLE INITIALLY DEFERRED)"
        )
        wrong_steps = [
            check_cases(nodes, observer, CONTROL_CASES if sqlite_support.IS_CONTROL else cases, parameters)
            for cases, parameters in [(CASES, ""), (IMMEDIATE_CASES, "&transaction_mode=IMMEDIATE")]
        ]
    print(f"{wrong_steps=}")
    return int(any(wrong_steps))


sqlite_support.run_main(main)
