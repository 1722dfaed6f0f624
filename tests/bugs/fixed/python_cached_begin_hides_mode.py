"""With `autocommit=False`, a failed commit leaves autocommit mode if the program has once run its own `BEGIN`.

A retry then stores the payment and reports an error, and the next retry pays again. "vacuum" leaves the transaction for
a statement that needs that, and "migration" sets the mode after its set-up. The fault is one restart of the primary.
`--control` writes that `BEGIN` in lower case.
"""

import contextlib
import os
import sqlite3
import sys

if sys.version_info < (3, 12):
    python_path = "/opt/porthold-python-3.13/bin/python"
    os.execv(python_path, [python_path, *sys.argv])
import cluster
import sqlite_support

BEGIN = "begin" if sqlite_support.IS_CONTROL else "BEGIN"
SET_UP_STATEMENTS = {
    "vacuum": ["COMMIT", "VACUUM", BEGIN],
    "migration": [BEGIN, "CREATE TABLE versions (id)", "COMMIT"],
}


def main():
    wrong_cases = []
    with cluster.Cluster("--replicas", 1).create() as nodes:
        observer = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
        observer.execute("CREATE TABLE payments (name)")
        for name, statements in SET_UP_STATEMENTS.items():
            connection = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary", autocommit=name == "migration")
            for statement in statements:
                connection.execute(statement)
            connection.autocommit = False
            for _ in range(3 * (name == "migration")):
                connection.execute("INSERT INTO payments VALUES ('earlier')")
                connection.commit()
            results = []
            while len(results) < 4 and "ok" not in results:
                try:
                    connection.execute("INSERT INTO payments VALUES (?)", [name])
                    if not results:
                        nodes.kill_node("primary")
                        nodes.start_node("primary")
                        assert cluster.wait_until(nodes.find_primary, 30) is not None
                    connection.commit()
                    results.append("ok")
                except sqlite3.Error as error:
                    results.append(str(error))
                    with contextlib.suppress(sqlite3.Error):
                        # As SQLAlchemy's session does, send no ROLLBACK directly after the failed commit.
                        if len(results) > 1:
                            connection.rollback()
            connection.close()
            (row_count,) = observer.execute("SELECT count(*) FROM payments WHERE name = ?", [name]).fetchone()
            print(f"{name=} {row_count=} {results=}")
            wrong_cases += [name] * (row_count != results.count("ok"))
    print(f"expected wrong_cases=[]; actual {wrong_cases=}")
    return int(bool(wrong_cases))


sqlite_support.run_main(main)
