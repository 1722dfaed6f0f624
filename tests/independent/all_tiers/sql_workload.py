"""Payments and snapshots of one SQLite database, from processes on every compute.

A session is a token, and the highest sequence number that it must cover. It moves between processes.
"""

import functools
import sqlite3
import time
from contextlib import suppress

from sql_interfaces import SqlInterface
from sql_schema import ACCOUNT_COUNT, ADD_ACCOUNTS, SCHEMA, Payment, draw_written_account
from worker_context import CLUSTER_IS_RESTORED, LOST_PHASE_HAS_ENDED

INTERFACES = "node", "embedded", "wheel", "django"
LOAD_JOBS = [
    *(("run_reader", interface, index) for interface in INTERFACES for index in range(3)),
    *(("run_reader", "node", index) for index in range(3, 6)),
    *(("run_writer", name, index) for name in ("node", "wheel", "django") for index in range(3)),
]
SETUP_JOBS = [("create_database", "node", 0)]
SETTLE_JOBS: list[tuple] = []
READ_BACK_JOBS = [("read_back", "node", 0), ("read_back", "embedded", 0)]
RESTORE_INTERFACES = INTERFACES
ACCOUNTS_PER_COMMIT = 5000


def describe_error(error):
    return getattr(error, "sqlite_errorname", "none"), str(error)


@functools.cache
def open_django(context):
    from django_interface import DjangoInterface

    return DjangoInterface(context)


def open_interface(context, is_writer, consistency="session"):
    """Retries until it opens. `open_time` is before the successful attempt."""
    while True:
        sent = time.monotonic()
        try:
            if context.interface == "django":
                interface = open_django(context)
                interface.open_time = 0
            else:
                interface = SqlInterface(context, is_writer, consistency)
                interface.open_time = sent
            return interface
        except sqlite3.Error as error:
            context.record("failure", sent, "open", *describe_error(error))
            time.sleep(0.1)


def load_session(context):
    return context.load_value(f"session-{context.interface == 'django'}", (0, 0))


def publish_session(context, interface, sequence):
    with suppress(sqlite3.Error):
        session = interface.get_token(), sequence
        if sequence >= load_session(context)[1]:
            context.publish_value(f"session-{context.interface == 'django'}", session)


def create_database(context, _index):
    connection = open_interface(context, True).connection
    connection.executescript(f"BEGIN; {SCHEMA} COMMIT;")
    for start in range(0, ACCOUNT_COUNT, ACCOUNTS_PER_COMMIT):
        connection.execute(ADD_ACCOUNTS, [start, start + ACCOUNTS_PER_COMMIT - 1])


def iterate_interfaces(context, *arguments):
    """Yields an interface for each call until the phase ends, and sometimes opens a new one."""
    interface = open_interface(context, *arguments)
    can_reopen = context.interface in ("node", "wheel")
    while context.is_running():
        time.sleep(context.generator.random() * 0.01)
        if can_reopen and context.generator.random() < 0.01:
            interface.close()
            interface = open_interface(context, *arguments)
        yield interface


def record_snapshot(context, interface, token, minimum_sequence):
    """Returns None if the read failed."""
    sent = time.monotonic()
    try:
        snapshot = interface.read(token)
    except sqlite3.Error as error:
        context.record("failure", sent, "read", *describe_error(error))
        time.sleep(0.02)
        return None
    # The snapshot must include every commit that was acknowledged before this time.
    current_time = sent if interface.is_latest else interface.open_time
    context.record("snapshot", sent, context.name, current_time, minimum_sequence, tuple(snapshot))
    return snapshot


def run_writer(context, _index):
    """Its process also reads without a token, through a read-only connection to any compute."""
    generator, own_sequence = context.generator, 0
    reader = open_interface(context, False)
    for number, interface in enumerate(iterate_interfaces(context, True)):
        if generator.random() < 0.2:
            record_snapshot(context, reader, 0, own_sequence)
        payer, payee = draw_written_account(generator), draw_written_account(generator)
        payment = Payment(f"{context.name}-{number}", payer, payee)
        sent, token = time.monotonic(), load_session(context)[0]
        context.record("attempt", sent, *payment)
        try:
            sequence = interface.pay(payment, token)
        except sqlite3.Error as error:
            context.record("outcome", sent, payment.reference, *describe_error(error))
            time.sleep(0.05)
            continue
        context.record(
            "outcome", sent, payment.reference, "OK" if sequence else "ROLLBACK", sequence
        )
        if sequence:
            own_sequence = sequence
            publish_session(context, interface, sequence)


def run_reader(context, index):
    consistency, has_token = "latest" if index % 3 == 0 else "session", index % 3 != 1
    for interface in iterate_interfaces(context, False, consistency):
        session = load_session(context) if has_token else (0, 0)
        if (snapshot := record_snapshot(context, interface, *session)) and has_token:
            publish_session(context, interface, snapshot.sequence)


def read_back(context, _index):
    connection, sent = open_interface(context, False, "latest").connection, time.monotonic()
    connection.execute("BEGIN")
    ledger = connection.execute("SELECT * FROM ledger ORDER BY sequence").fetchall()
    balances = connection.execute("SELECT id, balance FROM accounts").fetchall()
    [(integrity,), *_] = connection.execute("PRAGMA integrity_check").fetchall()
    context.record("ledger", sent, ledger, integrity)
    context.record("snapshot", sent, context.name, sent, 0, (*ledger[-1][:2], balances, -1, 0))


def outlive_restore(context, _index):
    """Keeps its connection and its token from the lost phase."""
    old_interface = open_interface(
        context, False, "latest" if context.interface == "node" else "session"
    )
    context.wait_for_stage(LOST_PHASE_HAS_ENDED)
    old_interface.read(load_session(context)[0])
    token = old_interface.get_token()
    context.report_token_taken()
    context.wait_for_stage(CLUSTER_IS_RESTORED)
    for number in range(6):
        is_new, sent = number >= 2, time.monotonic()
        interface = open_interface(context, False) if is_new else old_interface
        try:
            # Django reopens its connection, so only the token can tell it of the loss.
            interface.read(token if is_new or context.interface == "django" else 0)
            context.record("lost session", sent, is_new, "OK", "")
        except sqlite3.Error as error:
            context.record("lost session", sent, is_new, *describe_error(error))
