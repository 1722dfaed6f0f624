"""`VACUUM INTO` a cluster's URI that lacks vfs=porthold must not succeed on a local file.

An open of the same URI is refused. With --control, the URI has vfs=porthold.
"""

import os
import sqlite3
import tempfile

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes, tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        local = sqlite3.connect("file:local.db", uri=True, isolation_level=None)
        local.executescript("CREATE TABLE accounts (id); INSERT INTO accounts VALUES (1)")
        uri = f"file:bank?cluster={nodes.file}&role=primary" + "&vfs=porthold" * IS_CONTROL
        try:
            local.execute("VACUUM INTO ?", [uri])
        except sqlite3.Error as error:
            assert not IS_CONTROL, error
            print(f"expected: a refusal or the table; actual: {error}")
            return 0
        replica = connect_database(nodes.file, "role=replica")
        tables = replica.execute("SELECT name FROM sqlite_schema").fetchall()
        files = sorted(os.listdir())
    print(f"expected: a refusal or the table; actual: no error, {tables=}, local {files=}")
    return int(not tables)


run_main(main)
