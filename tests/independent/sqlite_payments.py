"""SQLite processes that pay, read, take over and get killed. The final ledger is the model."""

import _sqlite3
import ctypes
import itertools
import random
import sqlite3
import time
from collections import defaultdict

from history import SETTLE_TIMEOUT_SECONDS, index_maximum, is_stopping, join_processes
from history import mark_killed, session_token, start_process

ACCOUNT_COUNT = 100_000
WRITER_SECONDS = 4
SCHEMA = f"""BEGIN;
CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, padding BLOB);
CREATE TABLE ledger (sequence INTEGER PRIMARY KEY, id INTEGER, payer INTEGER, payee INTEGER);
CREATE INDEX ledger_by_payee ON ledger (payee);
WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {ACCOUNT_COUNT})
INSERT INTO accounts SELECT id, 0, randomblob(100) FROM ids;
COMMIT;"""
PAYMENT = [
    "INSERT INTO ledger (id, payer, payee) VALUES (?, ?, ?)",
    "UPDATE accounts SET balance = balance - 1 WHERE id = ?",
    "UPDATE accounts SET balance = balance + 1 WHERE id = ?",
]
AMBIGUOUS_OUTCOMES = (None, "SQLITE_IOERR_FSYNC")


def open_database(options, parameters):
    """Retries until the database opens."""
    host, handle = ctypes.CDLL(getattr(_sqlite3, "__file__", None)), ctypes.c_void_p()
    host.sqlite3_open(b":memory:", ctypes.byref(handle))
    host.sqlite3_enable_load_extension(handle, 1)
    assert host.sqlite3_load_extension(handle, options.sqlite_library.encode(), None, None) == 0
    uri = f"file:bank?vfs=porthold&cluster={options.cluster_file}&cache_size=4MiB&{parameters}"
    deadline = time.monotonic() + SETTLE_TIMEOUT_SECONDS
    while True:
        try:
            return sqlite3.connect(uri, uri=True, isolation_level=None)
        except sqlite3.Error:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def query_value(connection, sql, *parameters):
    return connection.execute(sql, parameters).fetchone()[0]


def draw_hot_account():
    return int(ACCOUNT_COUNT ** random.random())


def create_schema(_record, options):
    open_database(options, "role=primary").executescript(SCHEMA)


def run_sqlite_writer(record, options, writer_index):
    """Takes over, and keeps paying after the next writer has done so, until it is killed."""
    connection = open_database(options, "role=primary&takeover=1&timeout_ms=1000")
    for payment_id in itertools.count(writer_index << 32):
        payer, payee = random.randint(1, ACCOUNT_COUNT), draw_hot_account()
        sent, outcome, token = time.monotonic(), "OK", 0
        record("attempt", writer_index, sent, payment_id)
        try:
            if payment_id % 2:
                arguments = ";".join(PAYMENT), payment_id, payer, payee, payer, payee
                token = query_value(connection, "SELECT porthold_execute(?,?,?,?,?,?)", *arguments)
            else:
                connection.execute("BEGIN IMMEDIATE")
                for statement, values in zip(
                    PAYMENT, [(payment_id, payer, payee), [payer], [payee]]
                ):
                    connection.execute(statement, values)
                outcome = "ROLLBACK" if payment_id % 32 == 0 else "OK"
                connection.execute("COMMIT" if outcome == "OK" else "ROLLBACK")
        except sqlite3.Error as error:
            outcome = error.sqlite_errorname
            connection.rollback()
            time.sleep(0.02)
        record("payment", writer_index, sent, payment_id, outcome, token)
        session_token.value = max(session_token.value, token)


def run_sqlite_reader(record, options, mode):
    consistency = "latest" if mode == "latest" else "session"
    connection = open_database(options, f"role=replica&consistency={consistency}&timeout_ms=1000")
    while not is_stopping.value:
        time.sleep(0.005)
        sent, token = time.monotonic(), session_token.value if mode == "token" else 0
        try:
            if token:
                query_value(connection, "SELECT porthold_wait(?)", token)
            connection.execute("BEGIN")
            sequence = query_value(connection, "SELECT coalesce(max(sequence), 0) FROM ledger")
            accounts = [draw_hot_account(), draw_hot_account(), random.randint(1, ACCOUNT_COUNT)]
            sql = "SELECT balance FROM accounts WHERE id = ?"
            balances = {account: query_value(connection, sql, account) for account in accounts}
            record("snapshot", mode, sent, token, sequence, balances)
        except sqlite3.Error as error:
            record("read error", mode, sent, error.sqlite_errorname, str(error))
        connection.rollback()


def read_ledger(record, options):
    connection, sent = open_database(options, "role=replica"), time.monotonic()
    connection.execute("BEGIN")
    ledger = connection.execute("SELECT * FROM ledger ORDER BY sequence").fetchall()
    balances = dict(connection.execute("SELECT id, balance FROM accounts"))
    record("snapshot", "final", sent, 0, len(ledger), balances)
    record("ledger", "final", sent, ledger, query_value(connection, "PRAGMA integrity_check"))


def record_payments(options):
    """Returns whether every process ran to its end, or until it was killed."""
    is_complete = join_processes([start_process(create_schema, options)])
    readers = [start_process(run_sqlite_reader, options, m) for m in ("latest", "token", "none")]
    writers = []
    while not is_stopping.value:
        writers.append(start_process(run_sqlite_writer, options, len(writers)))
        time.sleep(WRITER_SECONDS)
        # Every third writer is killed as the primary. The others are fenced first.
        for writer in writers[: None if len(writers) % 3 == 0 else -1]:
            writer.kill()
    for writer in writers:
        writer.kill()
        writer.join()
        mark_killed(options.output_directory, writer.name)
    is_complete &= all(writer.exitcode == -9 for writer in writers) & join_processes(readers)
    return is_complete & join_processes([start_process(read_ledger, options)])


def check_payments(events, verdict):
    [(*_, ledger, integrity)] = events["ledger"]
    verdict.require("SQLite: integrity_check passes", integrity == "ok", integrity)
    outcomes = dict.fromkeys(event[3] for event in events["attempt"])
    outcomes.update((event[3], event[4]) for event in events["payment"])
    sequences = {}
    for sequence, payment_id, _, _ in ledger:
        is_first = sequences.setdefault(payment_id, sequence) == sequence
        verdict.require("SQLite: a payment commits once", is_first, payment_id)
    for payment_id, outcome in outcomes.items():
        if outcome == "OK":
            verdict.require("SQLite: no commit is lost", payment_id in sequences, payment_id)
        elif outcome not in AMBIGUOUS_OUTCOMES:
            is_absent = payment_id not in sequences
            verdict.require("SQLite: a failed payment is absent", is_absent, payment_id, outcome)

    payments = [event for event in events["payment"] if event[4] == "OK" and event[3] in sequences]
    get_acknowledged = index_maximum((event[2], sequences[event[3]]) for event in payments)
    get_covered = index_maximum((event[5], sequences[event[3]]) for event in payments if event[5])
    last_sequences = defaultdict(int)
    for mode, sent, _, token, sequence, _ in events["snapshot"]:
        verdict.require("SQLite: no regression", sequence >= last_sequences[mode], mode, sequence)
        last_sequences[mode] = sequence
        if mode == "latest":
            verdict.require(
                "SQLite: latest is current", sequence >= get_acknowledged(sent), sequence
            )
        if token:
            verdict.require("SQLite: a token is covered", sequence >= get_covered(token + 1), token)

    balances, applied_count = defaultdict(int), 0
    for mode, _, _, _, sequence, actual in sorted(events["snapshot"], key=lambda event: event[4]):
        for _, _, payer, payee in ledger[applied_count:sequence]:
            balances[payer] -= 1
            balances[payee] += 1
        applied_count = sequence
        is_exact = sequence <= len(ledger) and all(balances[a] == b for a, b in actual.items())
        verdict.require("SQLite: a snapshot is a prefix of the ledger", is_exact, mode, sequence)
    errors = [event[3] for event in events["read error"]]
    for *_, error, message in events["read error"]:
        is_documented = error in ("SQLITE_IOERR_READ", "SQLITE_IOERR_LOCK")
        is_documented |= error == "SQLITE_ERROR" and message.startswith("porthold: TIMEOUT")
        verdict.require(
            "SQLite: a read fails with a documented code", is_documented, error, message
        )
    for label, values in ("outcomes", list(outcomes.values())), ("read_errors", errors):
        verdict.add_line(f"{label}={ {value: values.count(value) for value in set(values)} }")
