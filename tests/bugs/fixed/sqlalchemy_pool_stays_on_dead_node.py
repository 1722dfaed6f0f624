"""After a failover, the documented SQLAlchemy engine fails every query for as long as the old node is down.

Its pooled connections stay attached to the dead node. SQLAlchemy does not take "disk I/O error" for a
disconnect, and the `SELECT 1` of `pool_pre_ping` touches no page, so the pool never replaces them. A new
connection works at once, through the promoted node on the same machine.

--control: the primary is not killed.
"""

# cores: 2
import os
import sys

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import porthold
import sqlalchemy


def connect():
    return porthold.connect("bank", nodes.file, check_same_thread=False, timeout=1)


with cluster.Cluster("--replicas", 1, "--candidates", 1).create() as nodes:
    engine = sqlalchemy.create_engine(
        "sqlite://", creator=connect, poolclass=sqlalchemy.QueuePool, pool_pre_ping=True
    )
    with engine.begin() as connection:
        connection.exec_driver_sql("CREATE TABLE payments (amount)")
    if "--control" not in sys.argv:
        nodes.kill_node("primary")
        assert cluster.wait_until(lambda: nodes.find_primary() == "replica-0", 30) is not None
    with connect() as new_connection:
        new_connection.execute("INSERT INTO payments VALUES (1)")
    failure_count = 0
    for _ in range(10):
        try:
            with engine.begin() as connection:
                connection.exec_driver_sql("INSERT INTO payments VALUES (1)")
        except sqlalchemy.exc.OperationalError:
            failure_count += 1
print(f"after a new connection has committed: {failure_count=} of 10")
sys.exit(failure_count > 1)
