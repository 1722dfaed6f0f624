"""SQL clients that record each transaction's outcome and everything that it has shown them.

Each transaction that commits adds one row to `ledger`, whose `sequence` is the serial order.
"""

import contextlib
import json
import os
import random
import sqlite3
import time

ACCOUNT_COUNT = 40
INITIAL_BALANCE = 20
# More than a transaction buffers before it sends its appended pages to the log.
LARGE_BLOB_BYTES = 9 << 20
SCHEMA = f"""
CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance CHECK (balance >= 0), last_id, previous_id, padding);
CREATE TABLE ledger (sequence INTEGER PRIMARY KEY, id UNIQUE, payer, payee, amount, payer_balance);
CREATE TABLE blobs (id, data);
INSERT INTO accounts WITH RECURSIVE ids(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids LIMIT {ACCOUNT_COUNT})
SELECT id, {INITIAL_BALANCE}, 0, 0, zeroblob(1000) FROM ids;
INSERT INTO ledger VALUES (0, 0, 0, 0, 0, {INITIAL_BALANCE});
"""
DEPOSIT = "UPDATE accounts SET balance = balance + ?, previous_id = last_id, last_id = ? WHERE id = ?"
APPEND = "INSERT INTO ledger SELECT NULL, ?, id, ?, ?, balance FROM accounts WHERE id = ?"
SNAPSHOT = """SELECT sequence, ledger.id, balance FROM ledger, accounts
    WHERE accounts.id = ? AND sequence = (SELECT max(sequence) FROM ledger)"""
TABLE_NAMES = "SELECT name FROM sqlite_schema WHERE name GLOB 'table_*'"
TRANSIENT_ERRORS = ("SQLITE_IOERR", "SQLITE_BUSY")


def create_blob(payment_id):
    return payment_id.to_bytes(8) * (LARGE_BLOB_BYTES // 8)


class Client:
    """One thread's connection. `recent_ids` is shared memory with each client's current payment."""

    def __init__(self, uri, is_writer, record_path, recent_ids, seed):
        self.uri = uri
        self.is_writer = is_writer
        self.record_file = os.open(record_path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        self.recent_ids = recent_ids
        self.generator = random.Random(seed)
        self.connection = None
        self.start_time = 0

    def record_event(self, kind, **fields):
        times = {"start": self.start_time, "end": time.monotonic()}
        roles = {"is_writer": self.is_writer, "is_primary": "role=primary" in self.uri}
        event = {"kind": kind, "pid": os.getpid(), **roles, **times, **fields}
        os.write(self.record_file, f"{json.dumps(event)}\n".encode())

    def execute(self, sql, *parameters):
        return self.connection.execute(sql, parameters).fetchall()

    def run_until(self, is_stopped):
        # An open waits for a paused node, and a reader should mostly read during a pause.
        reopen_probability = 0.01 if self.is_writer else 0.0005
        while not is_stopped():
            self.start_time = time.monotonic()
            try:
                if self.connection is None or self.generator.random() < reopen_probability:
                    self.reopen_connection()
                if self.is_writer and self.generator.random() < 0.8:
                    self.run_payment()
                else:
                    self.run_read()
            except sqlite3.OperationalError as error:
                self.handle_error(error)

    def reopen_connection(self):
        if self.connection is not None:
            self.connection.close()
        self.connection = None
        self.connection = sqlite3.connect(self.uri, uri=True, isolation_level=None, timeout=5)

    def handle_error(self, error):
        with contextlib.closing(sqlite3.connect(":memory:")) as connection:
            (reason,) = connection.execute("SELECT porthold_last_error()").fetchone()
        is_transient = error.sqlite_errorname.startswith(TRANSIENT_ERRORS)
        assert is_transient or "porthold: " in str(error) or self.connection is None, (error, reason)
        self.record_event("error", code=error.sqlite_errorname, reason=reason)
        while self.connection is not None and self.connection.in_transaction:
            with contextlib.suppress(sqlite3.OperationalError):
                self.execute("ROLLBACK")
        time.sleep(0.01)

    def read_snapshot(self, account):
        ((sequence, payment_id, balance),) = self.execute(SNAPSHOT, account)
        fields = {"account": account, "balance": balance}
        self.record_event("snapshot", sequence=sequence, id=payment_id, **fields)
        return balance

    def run_read(self):
        self.read_snapshot(self.generator.randrange(ACCOUNT_COUNT))
        ((total,),) = self.execute("SELECT sum(balance) FROM accounts")
        assert total == ACCOUNT_COUNT * INITIAL_BALANCE, f"{total=}"
        if self.generator.random() < 0.0005:
            for payment_id, data in self.execute("SELECT id, data FROM blobs"):
                assert data == create_blob(payment_id), f"the blob of {payment_id=} differs"
        time.sleep(0.002)

    def run_payment(self):
        """Records the outcome `unknown` first, since the process can be killed at any time."""
        payment_id = self.generator.getrandbits(60)
        self.recent_ids[self.generator.randrange(len(self.recent_ids))] = payment_id
        weights = {
            self.pay_plainly: 300,
            self.pay_by_script: 200,
            self.pay_after_read: 100,
            self.pay_with_returning: 100,
            self.pay_with_savepoint: 50,
            self.pay_and_roll_back: 50,
            self.probe_unique_key: 100,
            self.pay_and_change_schema: 10,
            self.pay_with_large_blob: 1,
        }
        (pay,) = self.generator.choices(list(weights), list(weights.values()))
        payer, payee = self.generator.sample(range(ACCOUNT_COUNT), 2)
        amount = self.generator.randint(1, 5)
        statements = [
            (DEPOSIT, -amount, payment_id, payer),
            (DEPOSIT, amount, payment_id, payee),
            (APPEND, payment_id, payee, amount, payer),
        ]
        self.record_event("outcome", id=payment_id, outcome="unknown", method=pay.__name__)
        try:
            pay(payment_id, payer, statements)
            is_committed = pay not in (self.pay_and_roll_back, self.probe_unique_key)
        except sqlite3.IntegrityError as error:
            assert "CHECK" in str(error), error
            is_committed = False
            if self.connection.in_transaction:
                self.record_event("outcome", id=payment_id, outcome="failed")
                self.execute("ROLLBACK")
        except sqlite3.OperationalError as error:
            if error.sqlite_errorname != "SQLITE_IOERR_FSYNC":
                self.record_event("outcome", id=payment_id, outcome="failed")
            raise
        self.record_event("outcome", id=payment_id, outcome="committed" if is_committed else "failed")

    def begin_transaction(self):
        self.execute(self.generator.choice(["BEGIN", "BEGIN IMMEDIATE"]))

    def finish_transaction(self, statements, end="COMMIT"):
        for statement in statements:
            self.execute(*statement)
        self.execute(end)

    def pay_plainly(self, _payment_id, _payer, statements):
        self.begin_transaction()
        self.finish_transaction(statements)

    def pay_by_script(self, _payment_id, _payer, statements):
        script = ";".join(statement[0] for statement in statements)
        arguments = [argument for statement in statements for argument in statement[1:]]
        self.execute(f"SELECT porthold_execute(?{', ?' * len(arguments)})", script, *arguments)

    def pay_after_read(self, payment_id, payer, statements):
        """Writes a balance that the client has computed, which a lost update would falsify."""
        self.begin_transaction()
        balance = self.read_snapshot(payer) + statements[0][1]
        debit = "UPDATE accounts SET balance = ?, last_id = ? WHERE id = ?"
        self.finish_transaction([(debit, balance, payment_id, payer), *statements[1:]])

    def pay_with_returning(self, _payment_id, _payer, statements):
        self.begin_transaction()
        ((previous_id,),) = self.execute(f"{DEPOSIT} RETURNING previous_id", *statements[0][1:])
        self.record_event("seen", id=previous_id, source="RETURNING")
        self.finish_transaction(statements[1:])

    def pay_with_savepoint(self, _payment_id, _payer, statements):
        self.execute("SAVEPOINT outer")
        self.execute(*statements[0])
        self.execute("SAVEPOINT inner")
        self.execute("UPDATE accounts SET balance = 1000")
        self.execute("ROLLBACK TO inner")
        self.finish_transaction(statements[1:], "RELEASE outer")

    def pay_and_roll_back(self, _payment_id, payer, statements):
        self.begin_transaction()
        self.finish_transaction(statements, "ROLLBACK")
        self.read_snapshot(payer)

    def probe_unique_key(self, _payment_id, _payer, _statements):
        """A constraint error shows that another client's payment exists."""
        other_id = self.generator.choice(self.recent_ids)
        conflict = self.generator.choice(["ABORT", "FAIL", "ROLLBACK"])
        self.begin_transaction()
        try:
            self.execute(f"INSERT OR {conflict} INTO ledger (id) VALUES (?)", other_id)
        except sqlite3.IntegrityError:
            self.record_event("seen", id=other_id, source="UNIQUE")
        if self.connection.in_transaction:
            self.execute("ROLLBACK")

    def pay_and_change_schema(self, payment_id, _payer, statements):
        self.execute("BEGIN IMMEDIATE")
        for (name,) in self.execute(TABLE_NAMES):
            self.record_event("seen", id=int(name.removeprefix("table_")), source="schema")
            self.execute(f"DROP TABLE {name}")
        self.execute(f"CREATE TABLE table_{payment_id} AS SELECT * FROM accounts")
        self.finish_transaction(statements)

    def pay_with_large_blob(self, payment_id, _payer, statements):
        """The `VACUUM` shrinks the file, so that the blob is appended."""
        self.execute("DELETE FROM blobs")
        self.execute("VACUUM")
        self.begin_transaction()
        self.execute("INSERT INTO blobs VALUES (?, ?)", payment_id, create_blob(payment_id))
        self.finish_transaction(statements)
