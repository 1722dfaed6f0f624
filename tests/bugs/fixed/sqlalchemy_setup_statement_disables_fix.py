"""With `autocommit=False`, one failed commit still makes retries pay again, or a transaction read two snapshots (SQ1).

"attach": a connect listener has run ATTACH outside a transaction.
"reader": the next borrower only reads.
The fault is one restart of the primary. `--control` leaves it out.
"""

import os
import sys

if sys.version_info < (3, 12):
    python_path = "/opt/porthold-python-3.13/bin/python"
    os.execv(python_path, [python_path, *sys.argv])
sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import sqlalchemy
import sqlite_support
from sqlalchemy import text
from sqlalchemy.orm import Session


def attach_database(connection, _):
    connection.autocommit = True
    connection.execute("PRAGMA foreign_keys=ON")
    connection.execute("ATTACH ':memory:' AS scratch")
    connection.autocommit = False


def send_payment(engine, nodes=None):
    try:
        with Session(engine) as session:
            session.execute(text("UPDATE accounts SET balance = balance + iif(id = 1, -25, 25)"))
            if nodes and not sqlite_support.IS_CONTROL:
                nodes.kill_node("primary")
                nodes.start_node("primary")
                assert cluster.wait_until(nodes.find_primary, 30) is not None
            session.commit()
        return True
    except sqlalchemy.exc.OperationalError:
        return False


def query_total(engine, observer):
    with Session(engine) as session:
        first_balance = session.scalar(text("SELECT balance FROM accounts WHERE id = 1"))
        observer.execute("UPDATE accounts SET balance = balance + iif(id = 1, -10, 10)")
        return first_balance + session.scalar(text("SELECT balance FROM accounts WHERE id = 2"))


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        observer = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
        observer.execute("CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER)")
        observer.execute("INSERT INTO accounts VALUES (1, 100), (2, 0)")
        url = f"sqlite:///file:bank?vfs=porthold&cluster={nodes.file}&node=replica-0&role=primary&uri=true"
        engine = sqlalchemy.create_engine(url, connect_args={"autocommit": False})
        sqlalchemy.event.listen(engine, "connect", attach_database)
        commit_count = int(send_payment(engine, nodes) or any(send_payment(engine) for _ in range(3)))
        (paid_amount,) = observer.execute("SELECT balance FROM accounts WHERE id = 2").fetchone()

        engine = sqlalchemy.create_engine(url, connect_args={"autocommit": False})
        assert send_payment(engine, nodes) == sqlite_support.IS_CONTROL
        try:
            total = query_total(engine, observer)
        except sqlalchemy.exc.OperationalError:
            # The first borrower ends the failed transaction.
            total = query_total(engine, observer)
    print(f"expected 25 for each commit, and total=100; actual {commit_count=} {paid_amount=} {total=}")
    return int(paid_amount != 25 * commit_count or total != 100)


sqlite_support.run_main(main)
