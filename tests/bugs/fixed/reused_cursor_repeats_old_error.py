"""With no fault, a reused cursor of the wheel raises an earlier statement's error, for good (PY1, PY3).

New payments are refused as duplicates. NEW_PYTHON is Python 3.13. `--control` uses a new cursor for each.
"""

import os
import subprocess

import cluster
import sqlite_support

PROGRAM = """
import sqlite3, sys, porthold
connection = porthold.connect("bank", sys.argv[1], isolation_level=None)
connection.execute("CREATE TABLE payments (reference INTEGER PRIMARY KEY)")
cursor, duplicates = connection.cursor(), []
for reference in (1, 1, 2, 2, 3, 4, 5):
    if "--control" in sys.argv:
        cursor = connection.cursor()
    try:
        cursor.execute("INSERT INTO payments VALUES (?)", [reference])
    except sqlite3.IntegrityError:
        duplicates.append(reference)
stored = [reference for (reference,) in connection.execute("SELECT * FROM payments")]
print(f"{duplicates=} {stored=}")
sys.exit(duplicates != [1, 2] or stored != [1, 2, 3, 4, 5])
"""


def main():
    python = os.environ.get("NEW_PYTHON", "/opt/porthold-python-3.13/bin/python3.13")
    with cluster.Cluster("--replicas", 0).create() as nodes:
        command = [python, "-c", PROGRAM, nodes.file, *["--control"] * sqlite_support.IS_CONTROL]
        return subprocess.call(command, env=os.environ | {"PYTHONPATH": os.environ["PYTHON_PACKAGES"]})


sqlite_support.run_main(main)
