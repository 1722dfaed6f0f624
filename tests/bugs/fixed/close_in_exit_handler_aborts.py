"""A C host that closes or uses its connection in an exit handler or a thread's destructor is aborted.

It needs cc and SQLite's header and library.
--control: the host closes the connection before main returns.
"""

import os
import subprocess

import cluster
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

MODES = (
    ["close_in_main"]
    if IS_CONTROL
    else ["close_in_atexit", "commit_in_atexit", "close_in_key_destructor"]
)


def main():
    library = os.path.join(os.path.dirname(os.path.abspath(cluster.BINARY)), "libporthold_sqlite")
    source = os.path.join(
        os.path.dirname(os.path.abspath(cluster.__file__)), "sqlite_exit_handler.c"
    )
    statuses = {}
    with start_services() as nodes:
        program = os.path.join(nodes.directory, "host")
        subprocess.run(["cc", "-o", program, source, "-lsqlite3", "-pthread"], check=True)
        connection = connect_database(nodes.file)
        connection.execute("CREATE TABLE ledger (amount)")
        local_path = os.path.join(nodes.directory, "local.db")
        connection.execute("VACUUM INTO ?", [local_path])
        connection.close()
        for mode in MODES:
            subprocess.run([program, library, local_path, mode], check=True)
            uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&takeover=1"
            result = subprocess.run(
                [program, library, uri, mode],
                capture_output=True,
                text=True,
                timeout=40,
                cwd=nodes.directory,
            )
            statuses[mode] = result.returncode
            print(f"mode={mode} status={result.returncode} stderr={result.stderr.strip()[:260]!r}")
    print(f"expected: exit status 0, as with a local file; actual: {statuses}")
    return int(any(statuses.values()))


run_main(main)
