"""A failed `rollback()` returns a HikariCP connection in the wrong mode, so later borrowers split or lose writes (SQ1).

The first borrower violates ON CONFLICT ROLLBACK, and tries one more write before its rollback. In the case "busy", the
driver's `explicit_readonly` gets one SQLITE_BUSY instead. `--control` leaves out the second write, and the lock.
`--local` uses a local file.
"""

import sqlite3
import sys

import cluster
import pool_support
import sqlite_support

IS_CONTROL = sqlite_support.IS_CONTROL
INSERT, CONFLICT = "INSERT INTO orders VALUES (1)", "INSERT INTO orders VALUES (NULL)"
CONFLICTS = [CONFLICT] if IS_CONTROL else [CONFLICT, CONFLICT]


def borrow_connection(*commands):
    return ["getConnection()", *commands, "close()"]


# The properties, the commands, and the expected number of rows.
CASES = {
    "split": (
        ["autoCommit=false"],
        borrow_connection(*CONFLICTS, "rollback()") + borrow_connection(INSERT, INSERT, "rollback()"),
        0,
    ),
    # Spring calls setAutoCommit only if getAutoCommit() is true. Each INSERT succeeds.
    "lost": (
        [],
        borrow_connection("setAutoCommit(false)", *CONFLICTS)
        + borrow_connection(*["setAutoCommit(false)"] * IS_CONTROL, INSERT, "commit()")
        + borrow_connection(INSERT) * 3,
        4,
    ),
    "busy": (
        ["autoCommit=false", "jdbc.explicit_readonly=true", "busy_timeout=100"],
        borrow_connection("commit()", *["lock", INSERT, "rollback()", "unlock"] * (not IS_CONTROL))
        + borrow_connection(INSERT, "rollback()") * 3
        + borrow_connection(INSERT, "commit()"),
        1,
    ),
}


def main():
    wrong_cases = []
    with cluster.Cluster("--replicas", 1).create() as nodes:
        for name, (properties, commands, expected_count) in CASES.items():
            local_path = f"{nodes.directory}/{name}.db" if "--local" in sys.argv else None
            if local_path:
                observer = sqlite3.connect(local_path, isolation_level=None)
            else:
                observer = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
            observer.executescript("DROP TABLE IF EXISTS orders; CREATE TABLE orders (kind NOT NULL ON CONFLICT ROLLBACK)")
            process, failed_commands = pool_support.start_shell(nodes, properties, local_path), []
            for command in commands:
                if command in ("lock", "unlock"):
                    observer.execute("BEGIN IMMEDIATE" if command == "lock" else "ROLLBACK")
                elif pool_support.run_command(process, command) != "ok":
                    failed_commands.append({INSERT: "INSERT", CONFLICT: "CONFLICT"}.get(command, command))
            process.communicate(timeout=60)
            (row_count,) = observer.execute("SELECT count(*) FROM orders").fetchone()
            print(f"{name=} {expected_count=} {row_count=} {failed_commands=}")
            wrong_cases += [name] * (row_count != expected_count)
    print(f"{wrong_cases=}")
    return int(bool(wrong_cases))


sqlite_support.run_main(main)
