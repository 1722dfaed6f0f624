"""After one failed commit, a pooled SQLAlchemy connection commits each statement alone, and reports each transaction as failed (SQ1).

It uses Python's own `sqlite3` with `uri=True`, and `autocommit=False`, as SQLAlchemy's manual recommends. The module
skips its BEGIN after a failed COMMIT, and SQLAlchemy sends no rollback then. The fault is one restart of the primary.
`--control` leaves the restart out.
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
from sqlalchemy.orm import Session

DEBIT = sqlalchemy.text("UPDATE accounts SET balance = balance - 25 WHERE id = 1")
CREDIT = sqlalchemy.text("UPDATE accounts SET balance = balance + 25 WHERE id = 2")


def pay_with_retries(engine, nodes):
    commit_count = 0
    for attempt in range(4):
        try:
            with Session(engine) as session:
                session.execute(DEBIT)
                session.execute(CREDIT)
                if attempt == 0 and not sqlite_support.IS_CONTROL:
                    nodes.kill_node("primary")
                    nodes.start_node("primary")
                    assert cluster.wait_until(nodes.find_primary, 30) is not None
                session.commit()
            commit_count += 1
            break
        except sqlalchemy.exc.OperationalError as error:
            print(f"{attempt=} failed: {error.orig.sqlite_errorname} {error.orig}")
    assert sqlite_support.IS_CONTROL or attempt > 0, "the restart failed no transaction"
    return commit_count


def main():
    with cluster.Cluster("--replicas", 1).create() as nodes:
        observer = sqlite_support.connect_database(nodes.file, "node=replica-0&role=primary")
        observer.execute("CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER)")
        observer.execute("INSERT INTO accounts VALUES (1, 100), (2, 0)")
        url = f"file:bank?vfs=porthold&cluster={nodes.file}&node=replica-0&role=primary&uri=true"
        engine = sqlalchemy.create_engine(f"sqlite:///{url}", connect_args={"autocommit": False})
        commit_count = pay_with_retries(engine, nodes)
        balances = [balance for (balance,) in observer.execute("SELECT balance FROM accounts ORDER BY id")]
    print(f"{commit_count=} {balances=}")
    return int(commit_count != 1 or balances != [75, 25])


sqlite_support.run_main(main)
