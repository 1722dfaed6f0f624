"""With SQLAlchemy's savepoint pattern, a timeout in an optional step commits half of a transaction.

The step's page fetch times out, and SQLite rolls back the whole transaction. `begin_nested` raises, the
application skips the step as SQLAlchemy's manual shows, and `sqlite3` silently begins a new transaction for
the next write. `engine.begin()` succeeds with the debit lost and the credit kept. So does `with connection:`.

--control: the page nodes are not paused.
"""

# cores: 2
import os
import signal
import sys

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import porthold
import sqlalchemy

SCHEMA = """
    CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER);
    INSERT INTO accounts VALUES (1, 100), (2, 0);
    CREATE TABLE notes (id INTEGER PRIMARY KEY, text);
    WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 2000)
    INSERT INTO notes SELECT id, hex(randomblob(500)) FROM ids;
"""

with cluster.Cluster("--replicas", 0, "--log-memory", "1MiB").create() as nodes:
    observer = porthold.connect("bank", nodes.file, isolation_level=None)
    observer.executescript(SCHEMA)
    nodes.check_command("fault", "wipe-cache", "primary")
    engine = sqlalchemy.create_engine(
        "sqlite://",
        creator=lambda: porthold.connect("bank", nodes.file, check_same_thread=False, timeout=1),
        poolclass=sqlalchemy.QueuePool,
    )
    paused_nodes, has_step_failed = [] if "--control" in sys.argv else nodes.pages, False
    try:
        with engine.begin() as connection:
            connection.exec_driver_sql("UPDATE accounts SET balance = balance - 25 WHERE id = 1")
            for name in paused_nodes:
                nodes.signal_node(name, signal.SIGSTOP)
            try:
                with connection.begin_nested():
                    connection.exec_driver_sql("UPDATE notes SET text = 'paid' WHERE id = 1000")
            except sqlalchemy.exc.DBAPIError:
                has_step_failed = True
            for name in paused_nodes:
                nodes.signal_node(name, signal.SIGCONT)
            connection.exec_driver_sql("UPDATE accounts SET balance = balance + 25 WHERE id = 2")
        outcome, expected = "committed", [75, 25]
    except sqlalchemy.exc.SQLAlchemyError as error:
        outcome, expected = type(error).__name__, [100, 0]
    assert has_step_failed == bool(paused_nodes), f"{has_step_failed=}"
    balances = [balance for (balance,) in observer.execute("SELECT balance FROM accounts")]
print(f"{outcome=} {balances=} {expected=}")
sys.exit(balances != expected)
