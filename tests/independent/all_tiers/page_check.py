"""Checks a history of `page_workload` against a model of every byte of every page."""

import struct
import zlib
from collections import Counter, defaultdict

from client import LOST, UNSENT
from history import index_maximum
from page_workload import INTERFACES, PAGE_COUNT, PAGE_SIZE, RESTORE_INTERFACES
from page_workload import expand_commit, is_final, list_open_commits
from secure_deployment import MAX_STALENESS_SECONDS, RETENTION_SECONDS

READ_ERRORS = LOST, UNSENT, "TIMEOUT", "OVERLOADED", "LOADING", "TOOOLD", "NOAUTH"
COMMIT_ERRORS = LOST, UNSENT, "TIMEOUT", "OVERLOADED", "LOADING", "READONLY", "UNKNOWN", "NOAUTH"
# The timeout is 1 s. An attachment may add 10 s, and a stop of the process 3 s, more than once.
MAX_CALL_SECONDS = 20
BALANCE = struct.Struct("<q")


def check_outcomes(events, verdict):
    """Returns each commit's (LSN, first send time, id, operations), and all (send, reply, LSN)."""
    attempts, outcomes, acknowledgements = {}, {}, []
    for _, sent, _, commits in events["attempts"]:
        for id, operations in commits:
            attempts.setdefault(id, (sent, id, operations))
    for interface, _, received, ids, replies in events["replies"]:
        for id, reply in zip(ids, replies):
            if not is_final(reply):
                verdict.require(
                    "an error is documented", reply in COMMIT_ERRORS, interface, id, reply
                )
                continue
            if id in outcomes:
                verdict.require(
                    "an id has one outcome", reply == outcomes[id], interface, id, reply
                )
            outcomes.setdefault(id, reply)
            if reply != "CONFLICT":
                acknowledgements.append((attempts[id][0], received, reply))
    open_commits = list_open_commits(events)
    verdict.require("resending an id settles it", not open_commits, open_commits[:1])
    commits = [(lsn, *attempts[id]) for id, lsn in outcomes.items() if lsn != "CONFLICT"]
    return sorted(commits, reverse=True), acknowledgements


def apply_commit(images, page_lsns, commit, verdict):
    lsn, _, id, operations = commit
    for name, page, offset, *values in expand_commit(id, operations)[1]:
        image = images[page]
        if name == "CHECKMIN":
            has_funds = BALANCE.unpack_from(image, offset)[0] >= values[0]
            verdict.require("commits are serializable", has_funds, id, lsn)
            continue
        if name == "ADD":
            BALANCE.pack_into(image, offset, BALANCE.unpack_from(image, offset)[0] + values[0])
        elif name == "WRITE":
            image[offset : offset + len(values[0])] = values[0]
        else:
            for discarded_page in range(page, page + offset):
                images[discarded_page], page_lsns[discarded_page] = bytearray(PAGE_SIZE), lsn
        page_lsns[page] = lsn


def check_pages(commits, answers, get_seen_lsn, verdict):
    """Replays in LSN order. The read-back finds a lost commit, and a refused one that ran."""
    images, page_lsns = defaultdict(lambda: bytearray(PAGE_SIZE)), Counter()
    previous_lsn, final_pages = 0, set()
    for answer in sorted(answers, key=lambda answer: answer[7][0]):
        interface, sent, _, node, position, _, slices, (lsn, results) = answer
        while commits and commits[-1][0] <= lsn:
            commit = commits.pop()
            is_ordered = commit[0] > max(previous_lsn, get_seen_lsn(commit[1]))
            verdict.require("commit LSNs are unique and in real-time order", is_ordered, commit)
            apply_commit(images, page_lsns, commit, verdict)
            previous_lsn = commit[0]
        for (page, offset, length), actual in zip(slices, results, strict=True):
            expected = page_lsns[page], zlib.crc32(images[page][offset : offset + length])
            details = interface, sent, node, position, lsn, (page, offset, length), actual, expected
            verdict.require(
                "P1, P2, P4, P5: exact bytes and page_lsn", actual == expected, *details
            )
            if not commits and length == PAGE_SIZE:
                final_pages.add(page)
    is_covered = len(final_pages) == PAGE_COUNT
    verdict.require("P2: the read-back covers every commit", is_covered, len(final_pages))


def check_positions(answers, get_seen_lsn, verdict):
    node_lsns = defaultdict(list)
    for _, _, received, node, position, _, _, (lsn, _) in answers:
        if position[0] != "AT" and node is not None:
            node_lsns[node].append((received, lsn))
    get_node_lsn = {node: index_maximum(pairs) for node, pairs in node_lsns.items()}
    for interface, sent, _, node, position, token, _, (lsn, _) in answers:
        details = interface, sent, node, position, lsn
        if position[0] == "AT":
            verdict.require(
                "P1: a query's steps and AT keep their LSN", lsn == position[1], *details
            )
            continue
        if token:
            verdict.require("P3: a read includes its token", lsn >= token, *details)
        if node is not None:
            verdict.require(
                "P3: a compute never goes back", lsn >= get_node_lsn[node](sent), *details
            )
        if position[0] == "LATEST":
            verdict.require("LATEST is linearizable", lsn >= get_seen_lsn(sent), *details)
        else:
            is_fresh = lsn >= get_seen_lsn(sent - MAX_STALENESS_SECONDS)
            verdict.require("MIN is within max_staleness", is_fresh, *details)


def check_failures(reads, current_lsns, verdict):
    """`current_lsns` has pairs of an LSN and a time at which the log ended at or below it."""
    get_current_time = index_maximum(current_lsns)
    for interface, sent, received, node, position, _, _, reply in reads:
        details = interface, sent, node, position, reply if isinstance(reply, str) else "answered"
        verdict.require("P4: a read ends", received - sent < MAX_CALL_SECONDS, *details)
        if isinstance(reply, str):
            verdict.require("an error is documented", reply in READ_ERRORS, *details)
        if reply == "TOOOLD":
            # A first step fixes its LSN after it was sent.
            current_time = get_current_time(position[1] + 1) if position[0] == "AT" else sent
            is_expired = received - current_time >= RETENTION_SECONDS - MAX_STALENESS_SECONDS * (
                position[0] == "MIN"
            )
            verdict.require("TOOOLD only past retention", is_expired, *details)


def check_lost_sessions(probes, verdict):
    for interface, _, _, is_new, reply in probes:
        verdict.require(
            "P3: a lost session gets no answer", isinstance(reply, str), interface, is_new
        )
    for interface in RESTORE_INTERFACES if probes else ():
        is_told = any(probe[0] == interface and probe[4] == "TOOOLD" for probe in probes)
        verdict.require("P3: a lost session gets TOOOLD", is_told, interface)


def check_events(events, verdict):
    commits, acknowledgements = check_outcomes(events, verdict)
    answers = [read for read in events["read"] if not isinstance(read[7], str)]
    read_lsns = [(read[2], read[7][0]) for read in answers if read[4][0] != "AT"]
    get_seen_lsn = index_maximum([entry[1:] for entry in acknowledgements] + read_lsns)
    current_lsns = [(lsn, sent) for sent, _, lsn in acknowledgements]
    current_lsns += [(read[7][0], read[1]) for read in answers if read[4][0] == "LATEST"]
    check_pages(commits, answers, get_seen_lsn, verdict)
    check_positions(answers, get_seen_lsn, verdict)
    check_failures(events["read"], current_lsns, verdict)
    check_lost_sessions(events["lost session"], verdict)


def count_results(events):
    """Returns the number of each interface's results by kind, and the keys that may not be 0."""
    counts = Counter()
    for interface, *_, reply in events["read"]:
        counts[f"{interface} read", reply if isinstance(reply, str) else "OK"] += 1
    for interface, *_, replies in events["replies"]:
        counts.update((f"{interface} commit", r if isinstance(r, str) else "OK") for r in replies)
    counts["c shared memory hit", "OK"] = sum(event[3] for event in events["shared memory hits"])
    keys = [f"{interface} {call}" for interface in INTERFACES for call in ("read", "commit")]
    return counts, [*keys, "c shared memory hit"]
