"""On the wheel with `autocommit=False`, the transaction after a failed commit is lost too, until a `rollback()`.

The reference says that a failed COMMIT ends its transaction. The fault is one restart of the primary.
`--control` leaves it out.
"""

import os
import sqlite3
import sys

if sys.version_info < (3, 12):
    python_path = "/opt/porthold-python-3.13/bin/python"
    os.execv(python_path, [python_path, *sys.argv])
sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import porthold
import sqlite_support


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        connection = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary", autocommit=False, factory=porthold.Connection)
        connection.execute("CREATE TABLE payments (amount)")
        connection.commit()
        results = []
        for index in range(4):
            try:
                connection.execute("INSERT INTO payments VALUES (1)")
                if index == 0 and not sqlite_support.IS_CONTROL:
                    nodes.kill_node("primary")
                    nodes.start_node("primary")
                    assert cluster.wait_until(nodes.find_primary, 30) is not None
                connection.commit()
                results.append("ok")
            except sqlite3.Error as error:
                results.append(str(error)[:70])
    assert (results[0] == "ok") == sqlite_support.IS_CONTROL
    print(f"expected: the three retries succeed; actual: {results=}")
    return int(results[1:] != ["ok"] * 3)


sqlite_support.run_main(main)
