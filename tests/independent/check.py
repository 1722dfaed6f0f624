"""Checks a directory written by record.py against docs/promises.md. Exits 1 on a violation."""

import gc
import pickle
import struct
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path

MINIMUM_BALANCE = -150
REPORTED_GAP_SECONDS = 0.3
violations = Counter()


def report_violation(promise, *details):
    violations[promise] += 1
    if violations[promise] <= 3:
        print("VIOLATION", promise, *details)


def load_events(directory):
    for path in directory.glob("*.history"):
        with open(path, "rb") as file:
            while file.peek(1):
                yield pickle.load(file)


def index_replies(replies):
    """Returns a function from a time to the highest LSN of the (time, LSN) `replies` before it."""
    replies = sorted(replies)
    times = [time for time, _ in replies]
    highest_lsns = [0, *accumulate((lsn for _, lsn in replies), max)]
    return lambda time: highest_lsns[bisect_left(times, time)]


def print_gaps(label, times):
    times = sorted(times)
    gaps = [(a, b - a) for a, b in zip(times, times[1:]) if b - a > REPORTED_GAP_SECONDS]
    print(f"{label}:", " ".join(f"{time - start_time:.1f}+{gap:.2f}" for time, gap in gaps))


gc.disable()
events = sorted(load_events(Path(sys.argv[1])), key=lambda event: event[2])
start_time = events[0][2]
batches = [event[1:] for event in events if event[0] == "commits"]
reads = [event[1:] for event in events if event[0] == "read"]
answers = [read for read in reads if isinstance(read[5], list)]

lsns, first_send_times, unsettled, errors = {}, {}, set(), Counter()
seen, commit_times, complete_batch_times = [], [], []
for _, sent, received, attempts in batches:
    highest_lsn, known_count = 0, len(lsns)
    for transfer, reply in attempts:
        first_send_times.setdefault(transfer, sent)
        if isinstance(reply, int):
            if transfer not in lsns:
                commit_times.append(received)
            if lsns.setdefault(transfer, reply) != reply:
                report_violation("an id commits at most once", transfer, lsns[transfer], reply)
            highest_lsn = max(highest_lsn, reply)
            continue
        errors[f"commit {reply}"] += 1
        if reply in ("CONFLICT", "ERR") and transfer in lsns:
            report_violation("a repeat returns the original LSN", transfer, reply)
        if reply in ("LOST", "UNKNOWN"):
            unsettled.add(transfer)
        elif reply == "CONFLICT":
            unsettled.discard(transfer)
    seen.append((received, highest_lsn))
    # A batch that ends in a timeout is received long after its first commits were acknowledged.
    if len(lsns) > known_count and all(isinstance(r, int) or r == "CONFLICT" for _, r in attempts):
        complete_batch_times.append(received)
for transfer in unsettled - lsns.keys():
    report_violation("resending an id settles it", transfer)

get_seen_lsn = index_replies(seen + [(read[2], read[5][0]) for read in answers if read[3][0] != "AT"])
get_node_lsn = {
    node: index_replies((r[2], r[5][0]) for r in answers if r[0] == node and r[3][0] != "AT")
    for node in {read[0] for read in answers}
}

# Replays commits and reads in LSN order. A refused commit that ran, or an acknowledged one that was
# lost, changes a balance for good, so the read-back of every page finds it.
commits = sorted(((lsn, transfer) for transfer, lsn in lsns.items()), reverse=True)
pages, previous_lsn = defaultdict(lambda: (0, 0, 0)), 0
for node, sent, _, position, page_numbers, (lsn, *slices) in sorted(answers, key=lambda r: r[5][0]):
    while commits and commits[-1][0] <= lsn:
        commit_lsn, transfer = commits.pop()
        number, payer, payee, amount, is_guarded = transfer
        if commit_lsn <= max(previous_lsn, get_seen_lsn(first_send_times[transfer])):
            report_violation("commit LSNs are unique and in real-time order", transfer, commit_lsn)
        if is_guarded and pages[payer][1] < MINIMUM_BALANCE:
            report_violation("commits are serializable", transfer, commit_lsn)
        pages[payer] = (commit_lsn, pages[payer][1] - amount, pages[payer][2])
        pages[payee] = (commit_lsn, pages[payee][1] + amount, number)
        previous_lsn = commit_lsn
    context = f"time={sent - start_time:.2f} node={node} {position} lsn={lsn}"
    for page, (page_lsn, data) in zip(page_numbers, slices, strict=True):
        if (actual := (page_lsn, *struct.unpack("<qq", data))) != pages[page]:
            report_violation("P1, P2, P4, P5: exact page", context, page, actual, pages[page])
    if position[0] == "AT":
        if lsn != position[1]:
            report_violation("P1: AT returns its LSN", context)
    elif lsn < get_node_lsn[node](sent) or position[0] == "MIN" and lsn < position[1]:
        report_violation("P3: no regression", context)
    elif position[0] == "LATEST" and lsn < get_seen_lsn(sent):
        report_violation("LATEST is linearizable", context)
if commits or not lsns:
    report_violation("P2: the read-back covers every commit", len(commits), len(lsns))

failures = [read for read in reads if isinstance(read[5], str)]
errors.update(f"read {read[5]}" for read in failures)
print(f"commits={len(lsns)} reads={len(answers)} errors={dict(sorted(errors.items()))}")
refusal_times = [read[2] - read[1] for read in failures if read[5] not in ("LOST", "UNSENT")]
print(f"slowest_read_error_seconds={max(refusal_times, default=0):.2f}")
commit_counts = Counter(int(time - start_time) // 5 for time in commit_times)
print("commits/s by 5 s:", *(commit_counts[index] // 5 for index in range(max(commit_counts))))
print("Gaps between successes, as start+length in seconds")
print_gaps("commits", complete_batch_times)
for node in sorted(get_node_lsn):
    times = [read[2] for read in answers if read[0] == node and read[3][0] == "MIN"]
    print_gaps(f"MIN reads on compute {node}", times)
print(f"violations={dict(violations)}")
sys.exit(bool(violations))
