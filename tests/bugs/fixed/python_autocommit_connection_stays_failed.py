"""On Python 3.12 or later, one failed commit makes an autocommit connection refuse every later statement.

The connections do not use `autocommit=False`. An
autocommit program sends no ROLLBACK. The fault is one restart of the primary. `--control` leaves it out.
"""

import os
import sqlite3
import sys

if sys.version_info < (3, 12):
    python_path = "/opt/porthold-python-3.13/bin/python"
    os.execv(python_path, [python_path, *sys.argv])
sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import porthold
import sqlite_support

INSERT = "INSERT INTO events VALUES (1)"


def restart_primary(nodes):
    if not sqlite_support.IS_CONTROL:
        nodes.kill_node("primary")
        nodes.start_node("primary")
        assert cluster.wait_until(nodes.find_primary, 30) is not None
    return 1


def run_transaction(nodes, connection):
    """The usual form: the block commits, and rolls back after an error."""
    with connection:
        connection.execute("BEGIN IMMEDIATE")
        connection.execute(INSERT)
        restart_primary(nodes)


def run_returning_insert(nodes, connection):
    """The program has no transaction. The function only times the fault."""
    connection.create_function("restart_primary", 0, lambda: restart_primary(nodes))
    connection.execute("INSERT INTO events VALUES (restart_primary()) RETURNING rowid").fetchall()


def get_result(function, *arguments):
    try:
        function(*arguments)
        return "ok"
    except sqlite3.Error as error:
        return str(error)[:110]


def main():
    porthold.load_extension()
    failure_count = 0
    with cluster.Cluster("--replicas", 1).create() as nodes:
        def connect_module():
            return sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")

        def connect_wheel():
            return porthold.connect("bank", nodes.file, node="replica-0", isolation_level=None)

        connect_module().execute("CREATE TABLE events (amount)")
        cases = [(connect_module, run_transaction), (connect_wheel, run_transaction), (connect_wheel, run_returning_insert)]
        for connect, run_first_write in cases:
            connection = connect()
            first_result = get_result(run_first_write, nodes, connection)
            assert (first_result == "ok") == sqlite_support.IS_CONTROL, first_result
            results = [get_result(connection.execute, sql) for sql in [INSERT] * 3 + ["SELECT * FROM events"]]
            print(f"{connect.__name__} {run_first_write.__name__} {results=}")
            failure_count += sum(result != "ok" for result in results)
            connection.close()
    print(f"expected failure_count=0; actual {failure_count=}")
    return int(failure_count > 0)


sqlite_support.run_main(main)
