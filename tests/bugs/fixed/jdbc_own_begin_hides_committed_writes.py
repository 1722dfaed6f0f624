"""`rollback()` succeeds and a row stays, if the application has replaced JDBC's transaction with its own.

Without autocommit, `ROLLBACK` and `BEGIN IMMEDIATE` take the write lock for one transaction. After OR ROLLBACK, the next
write commits alone. On a local file `rollback()` then fails, so the program can tell. `--control` keeps the driver's transaction.
"""

import cluster
import pool_support
import sqlite_support


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        observer = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
        observer.execute("CREATE TABLE orders (kind NOT NULL ON CONFLICT ROLLBACK)")
        process = pool_support.start_shell(nodes, [])
        own_begin = [] if sqlite_support.IS_CONTROL else ["text:rollback;", "text:begin immediate;"]
        inserts = [f"INSERT INTO orders VALUES ({value})" for value in (1, "NULL", 2)]
        for command in ["getConnection()", "setAutoCommit(false)", *own_begin, *inserts]:
            pool_support.run_command(process, command)
        rollback_result = pool_support.run_command(process, "rollback()")
        process.communicate(timeout=60)
        rows = observer.execute("SELECT kind FROM orders").fetchall()
    print(f"expected: no row, or an error; actual: {rows=} {rollback_result=}")
    return int(bool(rows) and rollback_result == "ok")


sqlite_support.run_main(main)
