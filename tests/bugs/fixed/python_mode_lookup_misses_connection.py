"""With `autocommit=False`, a failed commit leaves autocommit mode, so each retry pays and reports an error.

"frozen": the program calls `gc.freeze()` after its start, so `gc.get_objects()` omits the connection.
"immediate": the program takes the write lock with `ROLLBACK` and `BEGIN IMMEDIATE`, the only way in this mode.
The fault is one restart of the primary. `--control` leaves out the freeze and the `BEGIN IMMEDIATE`.
"""

import contextlib
import gc
import os
import sqlite3
import sys

if sys.version_info < (3, 12):
    python_path = "/opt/porthold-python-3.13/bin/python"
    os.execv(python_path, [python_path, *sys.argv])
import cluster
import sqlite_support


def main():
    wrong_cases = []
    with cluster.Cluster("--replicas", 1).create() as nodes:
        observer = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
        observer.execute("CREATE TABLE payments (name)")
        for name in ("immediate", "frozen"):
            connection = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary", autocommit=False)
            if name == "frozen" and not sqlite_support.IS_CONTROL:
                gc.freeze()
            if name == "immediate" and not sqlite_support.IS_CONTROL:
                connection.executescript("ROLLBACK; BEGIN IMMEDIATE")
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
