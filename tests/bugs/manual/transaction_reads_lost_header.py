"""After a restore, an open SQLite transaction still reads the header of the lost history.

Reads of tables fail. --control: the transaction ends before the restore.
"""

import sqlite3

import support
from cluster import wait_until
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def read_value(connection, sql):
    try:
        return connection.execute(sql).fetchall()[0][0]
    except sqlite3.Error:
        return None


def commit_script(nodes, script):
    connection = connect_database(nodes.file, "role=primary&timeout_ms=60000")
    connection.executescript(script)
    connection.close()


def main():
    with start_services() as nodes:
        commit_script(nodes, "CREATE TABLE ledger (amount)")
        support.kill_nodes(nodes, nodes.nodes)
        support.copy_directories(nodes, nodes.nodes, "", "copy")
        support.start_nodes(nodes, nodes.nodes)
        commit_script(nodes, "INSERT INTO ledger VALUES (1); PRAGMA user_version=1")
        reader = connect_database(nodes.file, "role=replica")
        reader.executescript("BEGIN; SELECT * FROM ledger;" + "COMMIT" * IS_CONTROL)
        support.kill_nodes(nodes, nodes.nodes)
        support.copy_directories(nodes, nodes.nodes, "copy", "")
        support.mark_restored(nodes)
        support.start_nodes(nodes, nodes.nodes)
        wait_until(lambda: read_value(reader, "SELECT porthold_token()") is None, 60)
        user_version = read_value(reader, "PRAGMA user_version")
        assert read_value(reader, "SELECT count(*) FROM ledger") is None
    print(f"expected: an error; actual: {user_version=}")
    return int(user_version == 1)


run_main(main)
