"""A failed write with RETURNING rolls back another thread's acknowledged autocommit write.

The wheel's cursor runs such a write between its own BEGIN and COMMIT, with no lock. On a connection that
threads share (`check_same_thread=False`, `isolation_level=None`), a plain INSERT of another thread joins
that transaction, returns success, and is then rolled back with it. No caller began a transaction.

--control: the same threads on a local file, through the stock `sqlite3.connect`.
"""

import os
import sqlite3
import sys
import threading
import time

sys.path.insert(0, os.environ["PYTHON_PACKAGES"])
import cluster
import porthold

with cluster.Cluster("--replicas", 0).create() as nodes:
    options = {"isolation_level": None, "check_same_thread": False}
    if "--control" in sys.argv:
        connection = sqlite3.connect(f"{nodes.directory}/local.db", **options)
    else:
        connection = porthold.connect("bank", nodes.file, **options)
    assert sqlite3.threadsafety == 3, f"{sqlite3.threadsafety=}"
    connection.executescript("""
        CREATE TABLE payments (id INTEGER PRIMARY KEY);
        CREATE TABLE orders (reference UNIQUE);
        INSERT INTO orders VALUES ('repeated');
    """)
    deadline, acknowledged_ids = time.monotonic() + 3, set()

    def repeat_order():
        while time.monotonic() < deadline:
            try:
                connection.execute(
                    "INSERT INTO orders VALUES ('repeated') RETURNING rowid"
                ).fetchall()
            except sqlite3.Error:
                time.sleep(0.001)

    thread = threading.Thread(target=repeat_order)
    thread.start()
    payment_id = 0
    while time.monotonic() < deadline:
        payment_id += 1
        connection.execute("INSERT INTO payments VALUES (?)", [payment_id])
        acknowledged_ids.add(payment_id)
    thread.join()
    lost_ids = acknowledged_ids - {row[0] for row in connection.execute("SELECT id FROM payments")}
print(f"acknowledged={len(acknowledged_ids)} lost={len(lost_ids)}")
sys.exit(len(lost_ids) > 0)
