"""The greenlets of one thread wait for each other's write transactions, without blocking the thread.

Each kind of write follows a holder that sleeps. A read waits for nobody, a wait ends with its timeout, and a
closed connection holds nothing.
"""

import os
import subprocess
import sys

import cluster
import support

PROGRAM = """
from gevent import monkey
monkey.patch_all()
import gevent, gevent.event, porthold, sqlite3, sys

def connect(**options):
    return porthold.connect("bank", sys.argv[1], node="primary", **{"timeout": 20, **options})

def hold_lock(end_transaction):
    holder = connect()
    holder.execute("INSERT INTO payments VALUES (1)")
    return gevent.spawn_later(0.05, end_transaction, holder)

def write_in_transaction(connection):
    for _ in range(5):
        with connection:
            connection.execute("INSERT INTO payments VALUES (1)")
            gevent.sleep(0.002)

connection = connect(isolation_level=None)
connection.execute("CREATE TABLE payments (amount)")
for write in [
    lambda: connection.execute("insert into payments values (1)"),
    lambda: connection.execute("WITH amounts AS (SELECT 1) INSERT INTO payments SELECT * FROM amounts"),
    lambda: connection.execute("INSERT INTO payments VALUES (1) RETURNING amount"),
    lambda: connection.executemany("UPDATE payments SET amount = ?", [(1,), (2,)]),
    lambda: connection.executescript("BEGIN IMMEDIATE; DELETE FROM payments; COMMIT"),
    lambda: connection.execute("PRAGMA main.user_version = 2"),
    lambda: connection.execute("SELECT porthold_execute('DELETE FROM payments')").fetchall(),
]:
    for end_transaction in (porthold.Connection.commit, porthold.Connection.close):
        ending = gevent.spawn(hold_lock, end_transaction).get()
        write()
        ending.get()

release = gevent.event.Event()
ending = gevent.spawn(hold_lock, lambda holder: release.wait() and holder.rollback()).get()
assert connection.execute("SELECT count(*) FROM payments").fetchall() == [(0,)]
waiter = connect()
waiter.execute("PRAGMA busy_timeout = 100")
try:
    waiter.execute("DELETE FROM payments")
    sys.exit("the write succeeded under another's lock")
except sqlite3.OperationalError as error:
    assert error.sqlite_errorcode == sqlite3.SQLITE_BUSY, error
release.set()
ending.get()

gevent.joinall([gevent.spawn(write_in_transaction, connect()) for _ in range(20)], raise_error=True)
assert connection.execute("SELECT count(*) FROM payments").fetchall() == [(100,)]
"""

with cluster.Cluster("--replicas", 0, "--shards", 1, "--cache-size", "8MiB").create() as nodes:
    environment = os.environ | {"PYTHONPATH": os.environ["PYTHON_PACKAGES"]}
    result = subprocess.run([sys.executable, "-c", PROGRAM, nodes.file], env=environment, capture_output=True, text=True)
    support.exit_with_result(result.returncode == 0, f"expected: exit_status=0; actual: {result.returncode} {result.stderr}")
