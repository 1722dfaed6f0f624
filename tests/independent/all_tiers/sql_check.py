"""Checks a history of `sql_workload` against its final ledger."""

from collections import Counter, defaultdict

from history import index_maximum
from secure_deployment import MAX_STALENESS_SECONDS
from sql_workload import INTERFACES

AMBIGUOUS_OUTCOMES = None, "SQLITE_IOERR_FSYNC"
READ_ERRORS = "SQLITE_IOERR_READ", "SQLITE_IOERR_LOCK"
WRITE_ERRORS = (
    *READ_ERRORS,
    "SQLITE_IOERR_FSYNC",
    "SQLITE_IOERR_WRITE",
    "SQLITE_IOERR",
    "SQLITE_BUSY",
)


def is_documented(interface, call, code, message):
    if code == "SQLITE_ERROR":
        return message.startswith("porthold: ")
    if code == "SQLITE_CANTOPEN":
        # Django opens its connections inside a request.
        return interface == "django"
    if call == "read":
        return code in READ_ERRORS
    is_deposed = interface == "embedded" and code == "SQLITE_READONLY"
    return code in WRITE_ERRORS or code == "SQLITE_BUSY_SNAPSHOT" or is_deposed


def check_ledger(events, ledger, verdict):
    """Returns the reply time and sequence number of each acknowledged payment."""
    attempts = {reference: payment for _, _, _, reference, *payment in events["attempt"]}
    sequences, balances, acknowledgements = {}, Counter(), []
    for expected_sequence, (sequence, reference, payer, payee, balance) in enumerate(ledger, 1):
        is_once = sequences.setdefault(reference, sequence) == sequence == expected_sequence
        is_once &= attempts.get(reference) == [payer, payee]
        verdict.require("each row is one attempted payment", is_once, sequence, reference)
        verdict.require("transactions are serializable", balance == balances[payer], reference)
        balances[payer] -= 1
        balances[payee] += 1
    for interface, sent, received, reference, outcome, detail in events["outcome"]:
        details = sent, reference, outcome, detail, sequences.get(reference)
        if outcome == "OK":
            verdict.require("P2: no commit is lost", sequences.get(reference) == detail, *details)
            acknowledgements.append((received, detail))
        elif outcome not in AMBIGUOUS_OUTCOMES:
            verdict.require("a failed payment is absent", reference not in sequences, *details)
        if outcome not in ("OK", "ROLLBACK"):
            is_listed = is_documented(interface, "write", outcome, detail)
            verdict.require("an error is documented", is_listed, *details)
    return acknowledgements


def check_snapshot_contents(snapshots, ledger, verdict):
    balances, payee_counts, applied_count = Counter(), Counter(), 0
    for _, sent, _, name, _, _, snapshot in sorted(snapshots, key=lambda event: event[6][0]):
        sequence, reference, actual_balances, payee, payee_count = snapshot
        for _, _, row_payer, row_payee, _ in ledger[applied_count:sequence]:
            balances[row_payer] -= 1
            balances[row_payee] += 1
            payee_counts[row_payee] += 1
        applied_count = sequence
        is_exact = sequence <= len(ledger) and (
            not sequence or ledger[sequence - 1][1] == reference
        )
        is_exact &= payee_counts[payee] == payee_count
        is_exact &= all(balances[account] == balance for account, balance in actual_balances)
        verdict.require(
            "P1, P3: a snapshot is a prefix of the ledger", is_exact, name, sent, sequence
        )


def check_snapshot_positions(snapshots, acknowledgements, verdict):
    seen_sequences = [(event[2], event[6][0]) for event in snapshots]
    get_seen_sequence = index_maximum(acknowledgements + seen_sequences)
    last_sequences = defaultdict(int)
    for _, sent, _, name, current_time, minimum_sequence, (sequence, *_) in snapshots:
        details = name, sent, sequence
        verdict.require("P3: a process never goes back", sequence >= last_sequences[name], *details)
        last_sequences[name] = sequence
        if minimum_sequence:
            is_covered = sequence >= minimum_sequence
            verdict.require(
                "P3: tokens and own commits are covered", is_covered, *details, minimum_sequence
            )
        is_current = sequence >= get_seen_sequence(current_time)
        verdict.require("an open, a writer and latest see every commit", is_current, *details)
        is_fresh = sequence >= get_seen_sequence(sent - MAX_STALENESS_SECONDS)
        verdict.require("a replica is within max_staleness", is_fresh, *details)


def check_lost_sessions(probes, verdict):
    for interface, _, _, is_new, code, _ in probes:
        verdict.require("P3: a lost session gets no answer", code != "OK", interface, is_new)
    for interface in INTERFACES if probes else ():
        is_told = any(probe[0] == interface and "TOOOLD" in probe[5] for probe in probes)
        verdict.require("P3: a lost session gets TOOOLD", is_told, interface)


def check_events(events, verdict):
    for interface, _, _, _, integrity in events["ledger"]:
        verdict.require("integrity_check passes", integrity == "ok", interface, integrity)
    ledger = events["ledger"][-1][3]
    acknowledgements = check_ledger(events, ledger, verdict)
    check_snapshot_contents(events["snapshot"], ledger, verdict)
    check_snapshot_positions(events["snapshot"], acknowledgements, verdict)
    for interface, sent, _, call, code, message in events["failure"]:
        if call == "read":
            is_listed = is_documented(interface, call, code, message)
            verdict.require("an error is documented", is_listed, interface, sent, code, message)
    check_lost_sessions(events["lost session"], verdict)


def count_results(events):
    """Returns the number of each interface's results by kind, and the keys that may not be 0."""
    counts = Counter((f"{event[0]} read", "OK") for event in events["snapshot"])
    counts.update((f"{event[0]} {event[3]}", event[4]) for event in events["failure"])
    counts.update((f"{event[0]} write", event[4]) for event in events["outcome"])
    return counts, [f"{interface} {call}" for interface in INTERFACES for call in ("read", "write")]
