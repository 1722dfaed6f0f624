"""Inside a transaction, porthold_wait accepts a token that a restore has dropped.

--control: the cluster restarts without a restore.
"""

import sqlite3

import support
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def commit_script(nodes, script):
    connection = connect_database(nodes.file, "role=primary&timeout_ms=60000")
    (token,) = connection.execute("SELECT porthold_execute(?)", [script]).fetchone()
    connection.close()
    support.kill_nodes(nodes, nodes.nodes)
    return token


def main():
    with start_services() as nodes:
        commit_script(nodes, "CREATE TABLE ledger (amount)")
        support.copy_directories(nodes, nodes.nodes, "", "copy")
        support.start_nodes(nodes, nodes.nodes)
        token = commit_script(nodes, "INSERT INTO ledger VALUES (randomblob(1000))")
        if not IS_CONTROL:
            support.copy_directories(nodes, nodes.nodes, "copy", "")
            support.mark_restored(nodes)
        support.start_nodes(nodes, nodes.nodes)
        connection = connect_database(nodes.file, "role=primary&timeout_ms=60000")
        results = []
        for sql in ["", "BEGIN; SELECT * FROM ledger"]:
            connection.executescript(sql)
            try:
                connection.execute("SELECT porthold_wait(?)", [token]).fetchall()
                results.append(connection.execute("SELECT count(*) FROM ledger").fetchone()[0])
            except sqlite3.Error as error:
                assert "TOOOLD" in str(error), f"error={error}"
                results.append("TOOOLD")
    print(f"expected: 1 row or TOOOLD, outside and inside a transaction; actual: {results}")
    return int(0 in results)


run_main(main)
