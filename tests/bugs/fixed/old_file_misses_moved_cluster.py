"""A process that has followed moved log and page nodes opens no connection by its old file.

The only unmoved log node is down. With --control, each node keeps its address.
"""

import shutil
import sqlite3

from sqlite_support import connect_database, replace_node, run_main, start_services

QUERY = "SELECT count(*) FROM accounts"


def main():
    with start_services() as nodes:
        path = shutil.copy(nodes.file, f"{nodes.directory}/application.toml")
        primary = connect_database(path, "role=primary&timeout_ms=30000")
        for name in nodes.pages[:1] + nodes.logs[:2]:
            replace_node(nodes, name)
        nodes.kill_node(nodes.logs[2])
        # This commit shows that the process has the new addresses.
        primary.execute("CREATE TABLE accounts (id)")
        try:
            result = connect_database(path, "timeout_ms=5000").execute(QUERY).fetchall()
        except sqlite3.Error as error:
            result = str(error)[:100]
    print(f"expected: [(0,)]; actual: {result}")
    return int(result != [(0,)])


run_main(main)
