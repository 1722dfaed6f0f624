"""The bank's schema and queries. The final ledger is the model of every earlier snapshot."""

import time
from collections import namedtuple

ACCOUNT_COUNT, CACHED_ACCOUNT_COUNT = 100_000, 16
SCHEMA = """
CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, padding BLOB);
CREATE TABLE ledger (
    sequence INTEGER PRIMARY KEY, reference TEXT, payer INTEGER, payee INTEGER, payer_balance INTEGER
);
CREATE INDEX ledger_by_payee ON ledger (payee);
CREATE TRIGGER transfer AFTER INSERT ON ledger BEGIN
    UPDATE accounts SET balance = balance - 1 WHERE id = new.payer;
    UPDATE accounts SET balance = balance + 1 WHERE id = new.payee;
END;
"""
ADD_ACCOUNTS = """
WITH RECURSIVE ids (id) AS (SELECT ?1 UNION ALL SELECT id + 1 FROM ids WHERE id < ?2)
INSERT OR IGNORE INTO accounts SELECT id, 0, randomblob(400) FROM ids
"""
ADD_PAYMENT = """
INSERT INTO ledger (reference, payer, payee, payer_balance)
SELECT ?1, ?2, ?3, balance FROM accounts WHERE id = ?2
"""

Payment = namedtuple("Payment", "reference payer payee")
# `sequence` and `reference` are of the ledger's last row. `payee_count` is read through the index.
Snapshot = namedtuple("Snapshot", "sequence reference balances payee payee_count")


def draw_hot_account(generator):
    return int(ACCOUNT_COUNT ** generator.random()) * 7919 % ACCOUNT_COUNT


def draw_written_account(generator):
    """For 4 s in every 6, all writers use cached pages, so that many commits are in flight."""
    if time.monotonic() % 6 < 4:
        return generator.randrange(CACHED_ACCOUNT_COUNT) * 7919 % ACCOUNT_COUNT
    return generator.choice([generator.randrange(ACCOUNT_COUNT), draw_hot_account(generator)])


def read_snapshot(cursor, generator, is_writer=False):
    """Runs several statements, so the caller must have begun a transaction."""

    def fetch_rows(sql):
        cursor.execute(sql)
        return cursor.fetchall()

    rows = fetch_rows("SELECT sequence, reference FROM ledger ORDER BY sequence DESC LIMIT 1")
    payee, start = draw_hot_account(generator), generator.randrange(ACCOUNT_COUNT)
    end = start + 200 * (generator.random() < 0.05)
    if is_writer:
        start = end = payee = draw_written_account(generator)
    balances = fetch_rows(f"SELECT id, balance FROM accounts WHERE id BETWEEN {start} AND {end}")
    balances += fetch_rows(f"SELECT id, balance FROM accounts WHERE id = {payee}")
    [(payee_count,)] = fetch_rows(f"SELECT count(*) FROM ledger WHERE payee = {payee}")
    expected_accounts = [*range(start, min(end + 1, ACCOUNT_COUNT)), payee]
    assert [account for account, _ in balances] == expected_accounts, f"{start=} {balances=}"
    return Snapshot(*(rows[0] if rows else (0, None)), balances, payee, payee_count)
