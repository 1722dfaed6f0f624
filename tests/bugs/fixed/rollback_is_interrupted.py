"""After a timeout, a retry that first uses a virtual table makes ROLLBACK fail while a cursor is open.

The application cannot end the failed transaction until it closes the cursor. `--control` does not pause the page nodes.
"""

import sqlite3

import cluster
import sqlite_support

PARAMETERS = "node=primary&role=primary"
SCHEMA = """CREATE TABLE accounts (id, balance); INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100);
CREATE TABLE filler AS SELECT zeroblob(100000) AS data; CREATE VIRTUAL TABLE notes USING fts5(text)"""
SEARCH = "SELECT count(*) FROM notes('refund')"


def get_result(connection, sql):
    try:
        connection.execute(sql).fetchall()
        return "ok"
    except sqlite3.OperationalError as error:
        return error.sqlite_errorname


def main():
    with cluster.Cluster("--replicas", 0, "--set", "prewarm=false", "--set", "readahead=false").create() as nodes:
        other = sqlite_support.connect_database(nodes.file, PARAMETERS, timeout=3)
        other.executescript(SCHEMA)
        nodes.connect("primary").check_call("CACHE.CLEAR")
        connection = sqlite_support.connect_database(nodes.file, f"{PARAMETERS}&timeout_ms=1000")
        cursor = connection.execute("SELECT id FROM accounts")
        cursor.fetchone()
        connection.execute("BEGIN IMMEDIATE")
        connection.execute("UPDATE accounts SET balance = 75 WHERE id = 1")
        with sqlite_support.pause_nodes(nodes, [] if sqlite_support.IS_CONTROL else nodes.pages):
            search = get_result(connection, SEARCH)
        assert (search == "ok") == sqlite_support.IS_CONTROL
        retry = get_result(connection, SEARCH)
        rollback = get_result(connection, "ROLLBACK")
        other_write = get_result(other, "UPDATE accounts SET balance = 1 WHERE id = 3")
        cursor.close()
        second_rollback = get_result(connection, "ROLLBACK") if connection.in_transaction else None
    print(f"{search=} {retry=} {rollback=} {other_write=} {second_rollback=}")
    return int({rollback, other_write} != {"ok"})


sqlite_support.run_main(main)
