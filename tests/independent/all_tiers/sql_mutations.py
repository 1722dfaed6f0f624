"""One falsification of a history of `sql_workload` for each promise of `sql_check`."""

SAMPLED_SNAPSHOT_COUNT = 5000


def sample_events(events):
    step = 1 + len(events["snapshot"]) // SAMPLED_SNAPSHOT_COUNT
    return events | {"snapshot": events["snapshot"][::step]}


def replace_last(events, kind, index, replace_value, is_selected=lambda event: True):
    event = next(event for event in reversed(events[kind]) if is_selected(event))
    event[index] = replace_value(event[index])


def replace_ledger(events, replace_rows):
    replace_last(events, "ledger", 3, replace_rows)


def replace_outcome(events, code):
    replace_last(events, "outcome", 4, lambda _: code, lambda event: event[4] == "OK")


def rewind_snapshots(events):
    for event in events["snapshot"][-500:]:
        event[6] = 0, None, [], -1, 0


def change_balance(snapshot):
    sequence, reference, [(account, balance), *balances], *rest = snapshot
    return sequence, reference, [(account, balance + 1), *balances], *rest


def replace_probes(events, code):
    for probe in events["lost session"]:
        probe[4:] = code, ""


MUTATIONS = {
    "integrity_check passes": lambda e: replace_last(e, "ledger", 4, lambda _: "corrupt"),
    "each row is one attempted payment": lambda e: replace_ledger(
        e, lambda rows: [*rows, (len(rows) + 1, *rows[0][1:])]
    ),
    "transactions are serializable": lambda e: replace_ledger(
        e, lambda rows: [*rows[:-1], (*rows[-1][:4], rows[-1][4] + 1)]
    ),
    "P2: no commit is lost": lambda e: replace_ledger(e, lambda rows: rows[:-20]),
    "a failed payment is absent": lambda e: replace_outcome(e, "SQLITE_IOERR_WRITE"),
    "an error is documented": lambda e: replace_outcome(e, "SQLITE_CORRUPT"),
    "P1, P3: a snapshot is a prefix of the ledger": lambda e: replace_last(
        e, "snapshot", 6, change_balance
    ),
    "P3: a process never goes back": rewind_snapshots,
    "P3: tokens and own commits are covered": rewind_snapshots,
    "an open, a writer and latest see every commit": rewind_snapshots,
    "a replica is within max_staleness": rewind_snapshots,
    "P3: a lost session gets no answer": lambda e: replace_probes(e, "OK"),
    "P3: a lost session gets TOOOLD": lambda e: replace_probes(e, "SQLITE_IOERR_READ"),
}
