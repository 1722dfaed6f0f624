"""With no fault, the wheel says that a committed transaction was rolled back, and must be repeated (SQ10).

Its first RELEASE fails a deferred foreign key, which the program then satisfies. `--control` satisfies it first.
"""

import os
import sqlite3
import sys

import cluster

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import porthold

SCHEMA = """PRAGMA foreign_keys=ON; CREATE TABLE accounts (id INTEGER PRIMARY KEY);
CREATE TABLE payments (payee_id REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)"""


def run_payment(connection):
    with connection:
        connection.execute("SAVEPOINT payment")
        if "--control" in sys.argv:
            connection.execute("INSERT INTO accounts VALUES (7)")
        connection.execute("INSERT INTO payments VALUES (7)")
        try:
            connection.execute("RELEASE payment")
        except sqlite3.IntegrityError:
            connection.execute("INSERT INTO accounts VALUES (7)")
            connection.execute("RELEASE payment")


def count_payments(connection):
    connection.executescript(SCHEMA)
    try:
        run_payment(connection)
    except sqlite3.OperationalError as error:
        print(error)
        run_payment(connection)
    return connection.execute("SELECT count(*) FROM payments").fetchone()[0]


with cluster.Cluster("--replicas", 0).create() as nodes:
    expected = count_payments(sqlite3.connect(":memory:"))
    payment_count = count_payments(porthold.connect("bank", nodes.file))
print(f"{expected=} {payment_count=}", flush=True)
os._exit(payment_count != expected)
