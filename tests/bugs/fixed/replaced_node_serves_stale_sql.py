"""A `role=primary` connection must see a new primary's commits, although its own node is paused."""

import contextlib
import sqlite3

import cluster
import sqlite_support
import support

BALANCE = "SELECT balance FROM accounts"


def main():
    with cluster.Cluster("--replicas", 1) as nodes:
        nodes.create()
        parameters = "node=primary&role=primary&timeout_ms=1000"
        sqlite_support.connect_database(nodes.file, "node=primary&role=primary").executescript(
            "CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (1)"
        )
        connection = sqlite_support.connect_database(nodes.file, parameters)
        # Another process, since a process's own commits advance its token.
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&node=replica-0&role=primary"
        writer = support.start_sqlite_process(uri)
        assert support.execute_in_process(writer, BALANCE) == "[(1,)]"
        assert connection.execute(BALANCE).fetchall() == [(1,)]
        rows = None
        with sqlite_support.pause_nodes(nodes, [] if sqlite_support.IS_CONTROL else ["primary"]):
            if not sqlite_support.IS_CONTROL:
                nodes.check_command("promote", "replica-0")
            assert support.execute_in_process(writer, "UPDATE accounts SET balance = 2") == "[]"
            with contextlib.suppress(sqlite3.OperationalError):
                rows = connection.execute(BALANCE).fetchall()
    print(f"expected: the balance 2 or an error; actual: {rows=}")
    return int(rows not in (None, [(2,)]))


sqlite_support.run_main(main)
