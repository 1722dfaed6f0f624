"""Payments and snapshots through SQLite's URIs and the wheel. Each failure raises `sqlite3.Error`.

`pay` returns the payment's sequence number, or None if it chose not to pay. `token` is the session's, or 0.
"""

import sqlite3
import time

import porthold
from secure_deployment import COMPUTE_NAMES
from sql_schema import ADD_PAYMENT, read_snapshot

TIMEOUT_SECONDS = 2


class SqlInterface:
    def __init__(self, context, is_writer, consistency="session"):
        self.context, self.generator, self.is_writer = context, context.generator, is_writer
        self.node = self.generator.choice(COMPUTE_NAMES)
        self.is_latest = is_writer or consistency == "latest"
        if context.interface == "wheel":
            options = {
                "node": self.node,
                "read_only": not self.is_latest,
                "timeout": TIMEOUT_SECONDS,
            }
            self.connection = porthold.connect("bank", context.cluster_file, **options)
            return
        uri = (
            f"file:bank?vfs=porthold&cluster={context.cluster_file}&timeout_ms={TIMEOUT_SECONDS}000"
        )
        uri += "&role=primary" if is_writer else f"&role=replica&consistency={consistency}"
        uri += f"&node={self.node}" if context.interface == "node" else "&takeover=1" * is_writer
        porthold.load_extension()
        self.connection = sqlite3.connect(uri, TIMEOUT_SECONDS, isolation_level=None, uri=True)
        # Without it, SQLite's own cache would hide most reads from the VFS.
        self.connection.execute(f"PRAGMA cache_size = {self.generator.choice([10, 2000])}")

    def close(self):
        self.connection.close()

    def get_token(self):
        return self.connection.execute("SELECT porthold_token()").fetchone()[0]

    def wait_for_token(self, token):
        if token:
            self.connection.execute("SELECT porthold_wait(?)", [token]).fetchall()

    def roll_back(self):
        if self.connection.in_transaction:
            self.connection.execute("ROLLBACK")

    def read(self, token):
        self.roll_back()
        self.wait_for_token(token)
        self.connection.execute("BEGIN")
        snapshot = read_snapshot(self.connection.cursor(), self.generator)
        self.connection.execute("COMMIT")
        return snapshot

    def pay_in_transaction(self, payment, begin_statement):
        """Records what it reads under the lock, which may include commits that are in flight."""
        sent, connection = time.monotonic(), self.connection
        connection.execute(begin_statement)
        if self.generator.random() < 0.4:
            snapshot = read_snapshot(connection.cursor(), self.generator, is_writer=True)
            self.context.record("snapshot", sent, self.context.name, sent, 0, tuple(snapshot))
        sequence = connection.execute(ADD_PAYMENT, payment).lastrowid
        is_committed = self.generator.random() < 0.95
        connection.execute("COMMIT" if is_committed else "ROLLBACK")
        return sequence if is_committed else None

    def pay_with_wheel(self, payment):
        connection = self.connection
        if self.generator.random() < 0.5:
            connection.isolation_level = None
            return connection.execute(f"{ADD_PAYMENT} RETURNING sequence", payment).fetchone()[0]
        connection.isolation_level = "IMMEDIATE"
        with connection:
            return connection.execute(ADD_PAYMENT, payment).lastrowid

    def pay(self, payment, token):
        self.roll_back()
        self.wait_for_token(token)
        style = self.generator.choice(["BEGIN IMMEDIATE", "BEGIN", "script", "statement"])
        if style.startswith("BEGIN"):
            return self.pay_in_transaction(payment, style)
        if self.context.interface == "wheel":
            return self.pay_with_wheel(payment)
        if style == "statement":
            return self.connection.execute(ADD_PAYMENT, payment).lastrowid
        cursor = self.connection.execute(
            "SELECT porthold_execute(?, ?, ?, ?)", [ADD_PAYMENT, *payment]
        )
        cursor.fetchall()
        return cursor.lastrowid
