"""With `autocommit=True`, a failed commit leaves a failed transaction that `rollback()` cannot end.

`rollback()` does nothing in that mode, so every later query and write fails. "switch" commits a batch by setting
`autocommit = True`. "no_cache" has `cached_statements=0`, and its own BEGIN and COMMIT. The fault is one restart of the
primary. `--control` commits with `commit()` before the switch, and keeps the statement cache.
"""

import os
import sqlite3
import sys

if sys.version_info < (3, 12):
    python_path = "/opt/porthold-python-3.13/bin/python"
    os.execv(python_path, [python_path, *sys.argv])
import cluster
import sqlite_support


def main():
    failed_cases = []
    with cluster.Cluster("--replicas", 1).create() as nodes:
        sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary").execute("CREATE TABLE payments (name)")
        for name in ("switch", "no_cache"):
            cache_size = 0 if name == "no_cache" and not sqlite_support.IS_CONTROL else 128
            connection = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary", autocommit=True, cached_statements=cache_size)
            if name == "switch":
                connection.autocommit = False
            else:
                connection.execute("BEGIN")
            connection.execute("INSERT INTO payments VALUES (1)")
            nodes.kill_node("primary")
            nodes.start_node("primary")
            assert cluster.wait_until(nodes.find_primary, 30) is not None
            try:
                if name == "no_cache":
                    connection.execute("COMMIT")
                elif sqlite_support.IS_CONTROL:
                    connection.commit()
                connection.autocommit = True
                raise AssertionError("the restart failed no commit")
            except sqlite3.Error:
                connection.rollback()
                connection.autocommit or setattr(connection, "autocommit", True)
            results = []
            for statement in ["SELECT count(*) FROM payments", "INSERT INTO payments VALUES (2)"] * 2:
                try:
                    connection.execute(statement).fetchall()
                    results.append("ok")
                except sqlite3.Error as error:
                    results.append(str(error))
                    connection.rollback()
            print(f"{name=} {connection.autocommit=} {results=}")
            failed_cases += [name] * (set(results) != {"ok"})
    print(f"expected failed_cases=[]; actual {failed_cases=}")
    return int(bool(failed_cases))


sqlite_support.run_main(main)
