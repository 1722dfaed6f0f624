"""A running SQLite process must survive the documented replacement of both page nodes.

Each node is replaced as docs/guide/maintenance.md says, one at a time, at a new address. With --logs, the
log nodes are replaced instead. With --control, each keeps its address.
"""

import sqlite3
import sys
import time

from sqlite_support import connect_database, replace_node, run_main, start_services
from support import execute_in_process, start_sqlite_process

QUERY = "SELECT count(*), sum(length(data)) FROM accounts"


def run_query(connect):
    try:
        return str(connect().execute(QUERY).fetchall())
    except sqlite3.Error as error:
        return f"error: {error}"


def main():
    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.executescript("""
            CREATE TABLE accounts (id INTEGER PRIMARY KEY, data);
            WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 2000)
            INSERT INTO accounts SELECT id, randomblob(1000) FROM ids""")
        primary.close()
        parameters = "role=replica&timeout_ms=4000"
        replica = connect_database(nodes.file, parameters)
        for name in nodes.logs if "--logs" in sys.argv else nodes.pages:
            replace_node(nodes, name)
        with start_sqlite_process(f"file:bank?vfs=porthold&cluster={nodes.file}") as process:
            expected = execute_in_process(process, QUERY)
        assert expected == "[(2000, 2000000)]", expected
        time.sleep(5)
        old_result = run_query(lambda: replica)
        new_result = run_query(lambda: connect_database(nodes.file, parameters))
    print(
        f"expected: {expected}, as in a new process; actual: old connection: {old_result}; "
        f"new connection: {new_result}"
    )
    return int(old_result != expected or new_result != expected)


run_main(main)
