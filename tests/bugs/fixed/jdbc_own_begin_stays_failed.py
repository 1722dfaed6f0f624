"""In JDBC's autocommit mode, OR ROLLBACK leaves a failed transaction if the application's own text is `begin;`.

SQLite has rolled back, so the application sends no ROLLBACK, and neither does HikariCP in this mode. Every later borrower
fails. `--control` sends `BEGIN;`.
"""

import cluster
import pool_support
import sqlite_support

INSERT = "INSERT INTO orders VALUES (1)"


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        observer = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
        observer.execute("CREATE TABLE orders (kind NOT NULL ON CONFLICT ROLLBACK)")
        process = pool_support.start_shell(nodes, [])
        begin_text = "BEGIN;" if sqlite_support.IS_CONTROL else "begin;"
        for command in ["getConnection()", f"text:{begin_text}", "INSERT INTO orders VALUES (NULL)", "close()"]:
            pool_support.run_command(process, command)
        results = [pool_support.run_command(process, command)[:24] for command in ["getConnection()", INSERT, "close()"] * 3]
        process.communicate(timeout=60)
    print(f"expected: each later INSERT succeeds; actual: {results[1::3]}")
    return int(set(results) != {"ok"})


sqlite_support.run_main(main)
