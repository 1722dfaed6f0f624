"""A script shows a commit that is then lost, to a callback or in the connection's counters.

A script that the application cannot observe must pass the write lock on without a wait.

--control: the script uses a table that the lost commit has not changed.
"""

import sqlite3
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, wait_until
from lost_commit_support import connect_writers, lose_commit, query_durable_rows, try_execute
from sqlite_support import IS_CONTROL, run_main

TABLE = "refunds" if IS_CONTROL else "payments"
SCHEMA = f"""CREATE TABLE payments (id INTEGER PRIMARY KEY, amount);
    CREATE TABLE refunds (id INTEGER PRIMARY KEY, amount);
    CREATE TRIGGER audit AFTER UPDATE ON {TABLE} BEGIN SELECT 'updated'; END"""
LOST_COMMIT = "INSERT INTO payments VALUES (7, 25)"
# It runs only if the table has a row.
LONG_QUERY = """WITH RECURSIVE ids(id) AS (SELECT amount UNION ALL SELECT id + 1 FROM ids LIMIT 100000)
    SELECT id FROM ids WHERE id < 0"""


def run_script(connection: sqlite3.Connection, script: str) -> None:
    result = try_execute(connection, f"SELECT porthold_execute('{script}')")
    assert isinstance(result, str), "the script succeeded while the log was paused"


def list_function_arguments(nodes: Cluster, connection: sqlite3.Connection) -> list:
    arguments = []
    connection.create_function("record", 1, arguments.append)
    run_script(connection, f"UPDATE {TABLE} SET amount = record(amount)")
    return arguments


def list_trigger_events(nodes: Cluster, connection: sqlite3.Connection) -> list:
    events = []
    connection.set_trace_callback(events.append)
    run_script(connection, f"UPDATE {TABLE} SET amount = 0")
    # Python reports each event of a trigger with the text of its statement.
    return [event for event in events if event.startswith("-- UPDATE")][1:]


def list_progress_counts(nodes: Cluster, connection: sqlite3.Connection) -> list:
    calls = []
    connection.set_progress_handler(lambda: calls.append(None), 1000)
    run_script(connection, f"UPDATE {TABLE} SET amount = ({LONG_QUERY})")
    return [len(calls)] if len(calls) > 100 else []


def list_authorizer_actions(nodes: Cluster, connection: sqlite3.Connection) -> list:
    """A script compiles its 65th statement after the first 64 have run, and this one fails without the row."""
    actions = []
    connection.set_authorizer(lambda action, *_: actions.append(action) or sqlite3.SQLITE_OK)
    script = f"SELECT json(iif(count(*), 1, char(123))) FROM {TABLE}; " + "SELECT 1; " * 64 + "DELETE FROM refunds"
    # The library compiles the whole script once before it takes the lock.
    run_script(connection, script)
    return [action for action in actions if action == sqlite3.SQLITE_DELETE][1:]


def list_counters(nodes: Cluster, connection: sqlite3.Connection) -> list:
    def get_pending_bytes() -> float:
        return nodes.get_metrics("primary").get("commit_bytes_in_flight", 0)

    assert wait_until(get_pending_bytes, 30) is not None, "the first commit was not submitted"
    first_bytes = get_pending_bytes()
    with ThreadPoolExecutor() as pool:
        call = pool.submit(run_script, connection, f"INSERT INTO {TABLE} SELECT NULL, 1 FROM {TABLE} UNION ALL SELECT NULL, 1")
        wait_s = wait_until(lambda: get_pending_bytes() > first_bytes, 30)
        assert wait_s is not None, "the script waited under the write lock"
        call.result()
    sql = "SELECT last_insert_rowid(), changes(), total_changes()"
    return [counter for counter in connection.execute(sql).fetchone() if counter > 1]


def main() -> int:
    shown = {}
    cases = [list_function_arguments, list_trigger_events, list_progress_counts, list_authorizer_actions, list_counters]
    for list_values in cases:
        with Cluster("--replicas", 1).create() as nodes:
            first, second = connect_writers(nodes, SCHEMA)
            with lose_commit(nodes, first, LOST_COMMIT):
                shown[list_values.__name__] = list_values(nodes, second)
            assert query_durable_rows(nodes, "SELECT * FROM payments") == [], "nothing was lost"
    print(f"expected: no value; actual: {shown}")
    return int(any(shown.values()))


run_main(main)
