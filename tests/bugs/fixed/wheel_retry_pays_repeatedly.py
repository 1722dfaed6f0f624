"""After a failover, a retry of `with connection:` under autocommit=False commits once (SQ1, SQ10).

That mode needs Python 3.12 or later, which .ci/install provides. `--control` does not restart the primary.
"""

import os
import shutil
import tempfile
from pathlib import Path

import cluster
import driver_support
import sqlite_support

NEW_PYTHON = "/opt/porthold-python-3.13/bin/python"
PROGRAM = """
import sqlite3, sys, porthold
connection = porthold.connect("bank", sys.argv[1], node="replica-0", autocommit=False)
for attempt in range(3):
    try:
        with connection:
            connection.execute("UPDATE accounts SET balance = balance - 25 WHERE id = 1")
            if attempt == 0:
                print("open", flush=True)
                input()
            connection.execute("UPDATE accounts SET balance = balance + 25 WHERE id = 2")
        print("committed")
        break
    except sqlite3.OperationalError as error:
        print(f"failed: {error} (context: {error.__context__})")
"""


def main():
    directory = Path(tempfile.mkdtemp())
    shutil.copytree(Path(os.environ["PORTHOLD_SOURCE"], "python/src/porthold"), directory / "porthold")
    shutil.copy(Path(cluster.BINARY).with_name("libporthold_sqlite.so"), directory / "porthold")
    return driver_support.check_payment_program(
        lambda nodes: [NEW_PYTHON, "-c", PROGRAM, nodes.file],
        {**os.environ, "PYTHONPATH": str(directory)},
    )


sqlite_support.run_main(main)
