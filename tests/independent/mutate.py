"""Shows that every check can fail: falsifies a passing history once for each promise.

KEEP_DIRECTORY=DIR tests/independent/run
python3 tests/independent/mutate.py DIR/roll-forward-true-history DIR/sqlite-history
"""

import gc
import sys
from pathlib import Path

import transfers
from check import check_events
from history import load_events


def is_answered(read, position):
    return read[3][0] == position and isinstance(read[5], list)


def replace_last(events, kind, index, replace_value, is_selected=lambda event: True):
    """Replaces field `index` of the last selected event with `replace_value(old value)`."""
    event = next(event for event in reversed(events[kind]) if is_selected(event))
    event[index] = replace_value(event[index])


def replace_all(events, kind, index, replace_value, is_selected=lambda event: True):
    for event in filter(is_selected, events[kind]):
        event[index] = replace_value(event[index])


def replace_reads(events, position, replace_reply, kind="read"):
    replace_all(events, kind, 5, replace_reply, lambda read: is_answered(read, position))


def replace_commits(events, replace_reply):
    replace_all(events, "commits", 3, lambda pairs: [(t, replace_reply(t, r)) for t, r in pairs])


def replace_pipelined(events, kind, replace_reply):
    def replace_pair(request, reply):
        is_selected = request[0] == kind and not isinstance(reply, str)
        return request, replace_reply(reply) if is_selected else reply

    replace_all(events, "pipeline", 3, lambda pairs: [replace_pair(*pair) for pair in pairs])


def replace_probe(events, index, value):
    events["settings"][0][-1] = True
    replace_all(
        events, "session", 5, lambda replies: [*replies[:index], value, *replies[index + 1 :]]
    )


def replace_pin_replies(events, command, reply):
    replace_all(events, "pin", 4, lambda _: reply, lambda event: event[3][0] == command)


def shift_lsn(offset):
    return lambda reply: [reply[0] + offset, *reply[1:]]


def repeat_attempt(events, is_selected, replace_reply):
    """Answers the first attempt whose reply is selected again, with `replace_reply(reply)`."""
    attempts = (attempt for batch in events["commits"] for attempt in batch[3])
    transfer, reply = next(attempt for attempt in attempts if is_selected(attempt[1]))
    events["commits"].append([*events["commits"][-1][:3], [(transfer, replace_reply(reply))]])


def repeat_commit(events):
    """Acknowledges the first committed id again, with another LSN."""
    repeat_attempt(events, lambda reply: isinstance(reply, int), lambda lsn: lsn + 1)


def commit_after_conflict(events):
    def add_conflicts(pairs):
        return [(request, "CONFLICT") for request, _ in pairs if request[0] == "commit"] + pairs

    replace_all(events, "pipeline", 3, add_conflicts)


def replace_outcomes(events, kind, replace_reply):
    def replace_pairs(pairs):
        return [(c, replace_reply(r) if isinstance(r, kind) else r) for c, r in pairs]

    replace_all(events, "outcomes", 3, replace_pairs)


def repeat_outcome(kind, scope):
    """Returns a mutation that answers the first id whose outcome has type `kind` differently."""

    def mutate_events(events):
        batch = next(b for b in events["outcomes"] if any(isinstance(r, kind) for _, r in b[3]))
        commit = next(commit for commit, reply in batch[3] if isinstance(reply, kind))
        node = batch[0] + (scope == "across failover")
        sent = batch[1] + (scope != "in one pipeline")
        events["outcomes"].append([node, sent, batch[2], [(commit, 1)]])

    return mutate_events


def corrupt_slices(value):
    return lambda reply: [reply[0], *((page_lsn, value) for page_lsn, _ in reply[1:])]


def rewind_snapshots(events, mode):
    replace_last(events, "snapshot", 4, lambda _: 0, lambda event: event[0] == mode)


def answer_expired_reads(events):
    refusals = [read for read in events["read"] if read[5] == "TOOOLD"]
    for read in refusals[::2]:
        read[4:] = [], [read[3][1]]


COMMAND_MUTATIONS = {
    "a repeat returns the original LSN": repeat_commit,
    "SINCE stops a forgotten id": repeat_commit,
    "a conflict is final": lambda e: repeat_attempt(e, lambda r: r == "CONFLICT", lambda _: 1 << 60),
    "only an old id expires": lambda e: repeat_attempt(
        e, lambda r: isinstance(r, int), lambda _: "EXPIRED"
    ),
    "resending an id settles it": lambda e: replace_commits(
        e, lambda t, r: r if t[3] > 1 else "LOST"
    ),
    "commit LSNs are unique and in real-time order": lambda e: replace_commits(
        e, lambda t, r: r if t[3] > 1 else 1
    ),
    "commits are serializable": lambda e: replace_all(
        e, "commits", 3, lambda pairs: [((*t[:3], 1000, *t[4:]), r) for t, r in pairs]
    ),
    "P2: the read-back covers every commit": lambda e: replace_commits(
        e, lambda t, r: r if t[3] > 1 else 1 << 60
    ),
    "P1, P2, P4, P5: exact slice": lambda e: replace_reads(e, "AT", corrupt_slices(bytes(16))),
    "P1: AT returns its LSN": lambda e: replace_reads(e, "AT", shift_lsn(1)),
    "P3: no regression": lambda e: replace_reads(e, "MIN", shift_lsn(-1)),
    "LATEST is linearizable": lambda e: replace_reads(e, "LATEST", shift_lsn(-1)),
    "P1: exact whole page": lambda e: replace_reads(e, "AT", corrupt_slices(0), "page read"),
    "DISCARD gives zeros": lambda e: replace_reads(e, "AT", corrupt_slices(0), "page read"),
    "a pipelined read sees the earlier replies": lambda e: replace_pipelined(
        e, "read", shift_lsn(-1)
    ),
    "a pipelined read sees no later commit": lambda e: replace_pipelined(
        e, "read", shift_lsn(9999)
    ),
    "a pipelined conflict is final": commit_after_conflict,
    "a true CHECK gives no CONFLICT": lambda e: replace_pipelined(
        e, "commit", lambda _: "CONFLICT"
    ),
    "dependent commits settle in order": lambda e: replace_pipelined(e, "commit", lambda _: 1),
    **{
        f"{name} is final {scope}": repeat_outcome(kind, scope)
        for name, kind in [("an LSN", int), ("a conflict", tuple)]
        for scope in ["in one pipeline", "in a later request", "across failover"]
    },
    "a valid, recent id is checked": lambda e: replace_outcomes(e, tuple, lambda _: "EXPIRED"),
    "an open id settles": lambda e: replace_outcomes(e, tuple, lambda _: "UNKNOWN"),
    "outcomes are in real-time order": lambda e: replace_outcomes(e, tuple, lambda r: (r[0], 1)),
    "a commit's checks are true": lambda e: replace_outcomes(e, tuple, lambda r: r[1]),
    "a conflict names the first false check": lambda e: replace_outcomes(
        e, tuple, lambda r: (r[0] + 1, r[1])
    ),
    "P1, P2: exact region": lambda e: replace_reads(
        e, "AT", corrupt_slices(bytes(16)), "region read"
    ),
    "a held pin is listed": lambda e: replace_pin_replies(e, "SNAPSHOT.LIST", []),
    "a removed pin is not listed": lambda e: replace_pin_replies(
        e, "SNAPSHOT.LIST", [[event[4]] for event in e["pin"] if isinstance(event[4], int)]
    ),
    "a held pin can be renewed": lambda e: replace_pin_replies(e, "SNAPSHOT.RENEW", "ERR"),
    "a pin keeps its LSN readable past retention": lambda e: replace_reads(
        e, "AT", lambda _: "TOOOLD"
    ),
    "TOOOLD only past retention": lambda e: replace_reads(e, "AT", lambda _: "TOOOLD"),
    "P5: an expired LSN is refused, cached or not": answer_expired_reads,
    "replies come in request order": lambda e: replace_last(e, "session", 4, lambda _: False),
    "a connection keeps its id": lambda e: replace_probe(e, 0, -1),
    "a connection keeps RESP 3": lambda e: replace_probe(e, 1, []),
    "a connection stays read-only": lambda e: replace_probe(e, 2, "ERR"),
    "a connection stays in MULTI": lambda e: replace_probe(e, 4, b"1"),
}
SQLITE_MUTATIONS = {
    "SQLite: integrity_check passes": lambda e: replace_last(e, "ledger", 4, lambda _: "corrupt"),
    "SQLite: a payment commits once": lambda e: replace_last(
        e, "ledger", 3, lambda rows: [*rows, (len(rows) + 1, *rows[0][1:])]
    ),
    "SQLite: no commit is lost": lambda e: replace_last(e, "ledger", 3, lambda rows: rows[:-100]),
    "SQLite: a failed payment is absent": lambda e: replace_last(
        e, "payment", 4, lambda _: "SQLITE_IOERR_WRITE", lambda event: event[4] == "OK"
    ),
    "SQLite: no regression": lambda e: rewind_snapshots(e, "none"),
    "SQLite: latest is current": lambda e: rewind_snapshots(e, "latest"),
    "SQLite: a token is covered": lambda e: rewind_snapshots(e, "token"),
    "SQLite: a snapshot is a prefix of the ledger": lambda e: replace_last(
        e, "snapshot", 4, lambda sequence: sequence - 10
    ),
    "SQLite: a read fails with a documented code": lambda e: e["read error"].append(
        ["none", 0, 0, "SQLITE_CORRUPT", ""]
    ),
}

gc.disable()
# A short history forgets no id.
transfers.FORGOTTEN_ID_DISTANCE = 100
missed_promises = []
for directory, mutations in zip(sys.argv[1:], [COMMAND_MUTATIONS, SQLITE_MUTATIONS], strict=True):
    original = load_events(Path(directory))
    verdict = check_events(original)
    assert not verdict.violations, f"the history must pass: directory={directory}"
    missed_promises += verdict.coverage.keys() - mutations.keys()
    for promise, mutate_events in mutations.items():
        events = original.copy()
        events.update({kind: [event.copy() for event in original[kind]] for kind in original})
        mutate_events(events)
        if not check_events(events).violations[promise]:
            missed_promises.append(promise)
print(f"mutations={len(COMMAND_MUTATIONS | SQLITE_MUTATIONS)} missed={missed_promises}")
sys.exit(bool(missed_promises))
