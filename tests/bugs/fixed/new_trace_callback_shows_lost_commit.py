"""After a new trace callback, `ROLLBACK`, a pragma and an error confirm a commit that is lost.

--control: no callback is set.
"""

from cluster import Cluster
from lost_commit_support import connect_writers, lose_commit, query_durable_rows, try_execute
from sqlite_support import IS_CONTROL, run_main

SCHEMA = "CREATE TABLE payments (id INTEGER PRIMARY KEY, receipt)"
# Each statement, the size of the lost row, and the statement's result if it shows that row.
CASES = [
    ("ROLLBACK", 10, []),
    ("PRAGMA page_count", 50_000, [(14,)]),
    ("INSERT INTO payments VALUES (7, NULL)", 10, "SQLITE_CONSTRAINT_PRIMARYKEY"),
]


def shows_lost_commit(sql: str, receipt_bytes: int, wrong_result: list | str) -> bool:
    with Cluster("--replicas", 1).create() as nodes:
        first, second = connect_writers(nodes, SCHEMA)
        with lose_commit(nodes, first, f"INSERT INTO payments VALUES (7, zeroblob({receipt_bytes}))"):
            update = "UPDATE payments SET receipt = receipt"
            error = try_execute(second, "BEGIN IMMEDIATE") or try_execute(second, update)
            if not IS_CONTROL:
                second.set_trace_callback(len)
            result = try_execute(second, sql)
        assert query_durable_rows(nodes, "SELECT id FROM payments") == [], "nothing was lost"
    print(f"{sql}: {error=} {result=}")
    # `ROLLBACK` confirms only the result of an `UPDATE` that has succeeded.
    return result == wrong_result and not (sql == "ROLLBACK" and error)


run_main(lambda: int(any([shows_lost_commit(*case) for case in CASES])))
