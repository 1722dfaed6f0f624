"""Checks the events of `sql_history_clients` against the final database."""

import bisect
import itertools

from sql_history_clients import ACCOUNT_COUNT, INITIAL_BALANCE


def replay_ledger(ledger, violations):
    """Returns the balances after each row of `ledger`, if its payments had run one at a time."""
    balances = [INITIAL_BALANCE] * ACCOUNT_COUNT
    history = []
    for index, row in enumerate(ledger):
        sequence, _, payer, payee, amount, payer_balance = row
        balances[payer] -= amount
        balances[payee] += amount
        if (sequence, payer_balance) != (index, balances[payer]):
            violations.append(("not serializable", row))
        history.append(tuple(balances))
    return history


class Frontier:
    """The highest sequence among the `(end_time, sequence)` pairs that had ended by some time."""

    def __init__(self, pairs):
        pairs = sorted([(0, 0), *pairs])
        self.times = [end_time for end_time, _ in pairs]
        self.sequences = list(itertools.accumulate((sequence for _, sequence in pairs), max))

    def get_sequence(self, time):
        return self.sequences[bisect.bisect_left(self.times, time) - 1]


def find_violations(events, ledger, final_balances):
    """Returns a `(promise, evidence)` pair for each violation."""
    violations = []
    history = replay_ledger(ledger, violations)
    if history[-1] != tuple(final_balances):
        violations.append(("the balances differ from the ledger", final_balances))
    sequences = {row[1]: row[0] for row in ledger}
    outcomes = {event["id"]: event for event in events if event["kind"] == "outcome"}
    for payment_id in sequences.keys() - outcomes.keys() - {0}:
        violations.append(("a payment that nobody sent is present", payment_id))
    for payment_id, event in outcomes.items():
        if event["outcome"] == "committed" and payment_id not in sequences:
            violations.append(("an acknowledged commit is lost", event))
        if event["outcome"] == "failed" and payment_id in sequences:
            violations.append(("a failed commit is present", event))

    snapshots = [event for event in events if event["kind"] == "snapshot"]
    for event in events:
        if event["kind"] in ("seen", "snapshot") and event["id"] not in sequences:
            violations.append(("a payment was seen and has vanished", event))
    for event in snapshots:
        sequence = sequences.get(event["id"])
        is_in_history = sequence == event["sequence"]
        if not is_in_history or history[sequence][event["account"]] != event["balance"]:
            violations.append(("a snapshot is no prefix of the ledger", event))

    commits = [
        {**event, "sequence": sequences[payment_id]}
        for payment_id, event in outcomes.items()
        if event["outcome"] == "committed" and payment_id in sequences
    ]
    acknowledged = Frontier((event["end"], event["sequence"]) for event in commits)
    for event in commits + snapshots:
        if event["is_primary"] and event["sequence"] < acknowledged.get_sequence(event["start"]):
            violations.append(("role=primary misses an acknowledged commit", event))
    by_process = sorted(commits + snapshots, key=lambda event: event["pid"])
    for _, group in itertools.groupby(by_process, lambda event: event["pid"]):
        session_events = list(group)
        session = Frontier((event["end"], event["sequence"]) for event in session_events)
        for event in session_events:
            if event["sequence"] < session.get_sequence(event["start"]):
                violations.append(("a process has gone backwards", event))
    return violations
