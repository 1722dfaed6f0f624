"""After OR ROLLBACK, JDBC's writes commit alone, and `rollback()` reports success.

With `explicit_readonly`, the driver begins the transaction with a text that `Driver::from_begin_text` does not list.
`--control` leaves out that property. `--local` uses a local file, on which `rollback()` fails.
"""

import sqlite3
import sys

import cluster
import pool_support
import sqlite_support

INSERT, CONFLICT = "INSERT INTO orders VALUES (1)", "INSERT INTO orders VALUES (NULL)"
COMMANDS = ["getConnection()", "setAutoCommit(false)", "commit()", INSERT, CONFLICT, INSERT, INSERT, "rollback()", "close()"]


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        local_path = f"{nodes.directory}/orders.db" if "--local" in sys.argv else None
        if local_path:
            observer = sqlite3.connect(local_path, isolation_level=None)
        else:
            observer = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
        observer.execute("CREATE TABLE orders (kind NOT NULL ON CONFLICT ROLLBACK)")
        process = pool_support.start_shell(nodes, ["jdbc.explicit_readonly=true"] * (not sqlite_support.IS_CONTROL), local_path)
        results = [(command, pool_support.run_command(process, command)[:60]) for command in COMMANDS]
        process.communicate(timeout=60)
        (row_count,) = observer.execute("SELECT count(*) FROM orders").fetchone()
    print(*results, sep="\n")
    print(f"expected row_count=0 after a rollback() that succeeds; actual {row_count=}")
    return int(row_count > 0 and ("rollback()", "ok") in results)


sqlite_support.run_main(main)
