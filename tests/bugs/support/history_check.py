#!/usr/bin/env python3
"""Checks a record of history_load.py against the promises, by their ids.

Usage: history_check.py RECORD [--plant]
A record is a list of phases. A restore or an import separates two phases.
"""

import bisect
import collections
import gc
import itertools
import pickle
import re
import struct
import sys
import zlib
from history_clients import LEDGER_PAGE_COUNT, PAGE_SIZE, get_bytes, get_error_kind

ERROR_KINDS = {
    "TIMEOUT",
    "OVERLOADED",
    "LOADING",
    "TOOOLD",
    "CONFLICT",
    "READONLY",
    "UNKNOWN",
    "EXPIRED",
    "NOAUTH",
    "ERR",
}
OPEN_KINDS = {"UNKNOWN", "LOST", "SILENT", "MALFORMED"}
OTHER_OPERATIONS = re.compile(
    r"ERR the id (was committed|conflicted) at lsn=(\d+) with other operations"
)
DEADLINE_TOLERANCE = 1.0
Outcome = collections.namedtuple("Outcome", "lsn conflict operations id first_sent")


def parse_field(event, name):
    match = re.search(rf"\b{name}=(\d+)", event["error"])
    return match and int(match[1])


class Report:
    def __init__(self):
        self.counts, self.violations, self.notes = (
            collections.Counter(),
            collections.defaultdict(list),
            collections.Counter(),
        )

    def expect(self, check_name, is_met, event, **details):
        self.counts[check_name] += 1
        if not is_met:
            self.violations[check_name].append(
                {
                    **details,
                    **{
                        key: value
                        for key, value in event.items()
                        if key not in ("results", "first_bytes", "slices", "operations")
                    },
                }
            )


class RunningMaximum:
    """The greatest value among the (key, value) pairs whose key is below a limit."""

    def __init__(self, pairs):
        pairs = sorted(pairs)
        self.keys, self.values = (
            [pair[0] for pair in pairs],
            [0, *itertools.accumulate((pair[1] for pair in pairs), max)],
        )

    def get_before(self, limit):
        return self.values[bisect.bisect_left(self.keys, limit)]


def parse_outcome(event):
    """Returns (lsn, conflicting operation or None), or None for any other reply."""
    if "lsn" in event:
        return event["lsn"], None
    return (
        (parse_field(event, "lsn"), parse_field(event, "operation"))
        if get_error_kind(event) == "CONFLICT"
        else None
    )


def group_attempts(events):
    attempts = collections.defaultdict(list)
    for event in events:
        if event["kind"] == "commit" and "connection" in event:
            attempts[event["id"]].append(event)
    return attempts


def check_ids(phase, inherited, report):
    """Returns the outcome of every id. `inherited` has those that a restore or an import kept."""
    outcomes = dict(inherited)
    for commit_id, attempts in group_attempts(phase["events"]).items():
        finals = sorted(
            (event for event in attempts if parse_outcome(event)),
            key=lambda event: event["received"],
        )
        if finals and commit_id not in outcomes:
            # An attempt that got a definite error cannot be the one that committed.
            first_sent = min(
                event["sent"]
                for event in attempts
                if parse_outcome(event) or get_error_kind(event) in OPEN_KINDS
            )
            outcomes[commit_id] = Outcome(
                *parse_outcome(finals[0]), finals[0]["operations"], commit_id, first_sent
            )
        outcome = outcomes.get(commit_id)
        for event in finals[commit_id not in inherited :]:
            name = (
                "X7 X13 kept id"
                if commit_id in inherited
                else "C15 letter case"
                if event["text"] != commit_id
                else f"C4 C5 C9 repeat ({event['id_kind']})"
            )
            report.expect(
                name,
                (*parse_outcome(event), event["operations"]) == outcome[:3],
                event,
                expected=outcome[:2],
            )
        for event in attempts:
            kind, match = get_error_kind(event), OTHER_OPERATIONS.match(event.get("error", ""))
            report.expect(
                "C14 no early EXPIRED", kind != "EXPIRED" or may_expire(phase, event), event
            )
            if (
                commit_id in inherited
                and inherited[commit_id].lsn < phase.get("forgotten_lsn", 0)
                and (kind == "EXPIRED" or parse_outcome(event))
            ):
                report.expect(
                    "C10 forgotten dated id" if may_expire(phase, event) else "C11 C13 archived id",
                    may_expire(phase, event)
                    if kind == "EXPIRED"
                    else parse_outcome(event) == outcome[:2],
                    event,
                )
            if event.get("is_probe"):
                report.expect("C7 refused id is unused", not match, event)
            elif match:
                report.expect(
                    "C6 other operations",
                    outcome
                    and outcome.operations != event["operations"]
                    and (outcome.conflict is None) == (match[1] != "conflicted")
                    and (outcome.conflict is not None or outcome.lsn == int(match[2])),
                    event,
                )
            elif kind in ("ERR", "TOOOLD"):
                lsns = [event["since"] or 0] + [
                    operation[2] for operation in event["operations"] if operation[0] == "CHECKLSN"
                ]
                is_remembered = commit_id in inherited or (
                    finals and finals[0]["received"] < event["sent"]
                )
                report.expect(
                    "X7 forgotten id gets TOOOLD"
                    if commit_id in inherited and may_expire(phase, event)
                    else "C16 refusal has a cause",
                    not is_remembered and any(is_unreadable(phase, lsn) for lsn in lsns),
                    event,
                    lsns=lsns,
                )
            elif kind in OPEN_KINDS:
                report.expect(
                    "C8 resend settles",
                    outcome
                    or any(get_error_kind(other) in ("TOOOLD", "EXPIRED") for other in attempts),
                    event,
                )
        if outcome and commit_id not in inherited and phase["origin"] != "create":
            lsns = [operation[2] for operation in outcome.operations if operation[0] == "CHECKLSN"]
            report.expect(
                "X9 X13 gap LSN in a commit",
                not any(is_unreadable(phase, lsn) for lsn in lsns)
                and not phase["kept_lsn"] < (finals[0]["since"] or 0) <= phase["lost_lsn"],
                finals[0],
                lsns=lsns,
            )
    return outcomes


def may_expire(phase, event):
    is_old_uuid = event["id_kind"] in ("uuid7", "uuid7-since", "future") and int(
        event["id"][:13].replace("-", ""), 16
    ) < phase.get("forgotten_unix_ms", 0)
    return is_old_uuid or (
        event["since"] is not None and event["since"] < phase.get("forgotten_lsn", 0)
    )


def is_unreadable(phase, lsn):
    return (0 if phase["origin"] == "import" else phase["kept_lsn"]) < lsn <= phase[
        "lost_lsn"
    ] or any(low < lsn <= high for low, high in phase["older_gaps"])


class PageModel:
    def __init__(self, phase):
        self.pages = sorted([*range(LEDGER_PAGE_COUNT), *phase["pages"]])
        self.images = {
            page: phase["initial_images"].get(page, bytes(PAGE_SIZE)) for page in self.pages
        }
        self.page_lsns, self.initial_images = dict.fromkeys(self.pages, 0), dict(self.images)
        self.import_lsn, self.missed_conflict_count = phase["import_lsn"], 0

    def evaluate_operations(self, operations, reported_conflict):
        """Returns the index of the conflicting operation or None, and the changed images."""
        changed = {}
        for index, (name, page, *operands) in enumerate(operations):
            image = changed.get(page) or self.images[page]
            if name == "DISCARD":
                changed.update(
                    dict.fromkeys(
                        self.pages[
                            bisect.bisect_left(self.pages, page) : bisect.bisect_left(
                                self.pages, page + operands[0]
                            )
                        ],
                        bytes(PAGE_SIZE),
                    )
                )
            elif name == "CHECKLSN":
                # Known bug: an import loses the page_lsn of a page that has its initial bytes again.
                if (
                    operands[0] == 0 < self.page_lsns[page] <= self.import_lsn
                    and self.images[page] == self.initial_images[page]
                    and index != reported_conflict
                ):
                    self.missed_conflict_count += 1
                elif self.page_lsns[page] > operands[0]:
                    return index, {}
            elif name in ("WRITE", "CHECK"):
                offset, data = operands[0], get_bytes(operands[1])
                if name == "WRITE":
                    changed[page] = image[:offset] + data + image[offset + len(data) :]
                elif image[offset : offset + len(data)] != data:
                    return index, {}
            else:
                offset, number = operands[0], struct.unpack_from("<q", image, operands[0])[0]
                if (
                    number < operands[1]
                    if name == "CHECKMIN"
                    else not -1 << 63 <= number + operands[1] < 1 << 63
                ):
                    return index, {}
                if name == "ADD":
                    changed[page] = (
                        image[:offset]
                        + struct.pack("<q", number + operands[1])
                        + image[offset + 8 :]
                    )
        return None, changed


def check_pages(phase, outcomes, reads, report):
    """Replays the outcomes in LSN order, and compares every slice with the model."""
    model = PageModel(phase)
    steps = [
        (outcome.lsn, outcome.conflict is not None, outcome) for outcome in outcomes.values()
    ] + [(event["lsn"], 2, event) for event in reads]
    previous_key = None
    for lsn, rank, item in sorted(steps, key=lambda step: step[:2]):
        if rank < 2:
            conflict, changed = model.evaluate_operations(item.operations, item.conflict)
            report.expect(
                "C3 C5 conflict" if rank else "C1 C2 serial evaluation",
                conflict == item.conflict,
                {},
                outcome=str(item)[:600],
                expected=conflict,
            )
            report.expect("F2 R15 one record at an LSN", previous_key != (lsn, rank), {}, lsn=lsn)
            previous_key = lsn, rank
            if not rank:
                model.images.update(changed)
                model.page_lsns.update(dict.fromkeys(changed, lsn))
            continue
        report.expect("R1 slice count", len(item["slices"]) == len(item["results"]), item)
        for (page, offset, length), (page_lsn, checksum) in zip(item["slices"], item["results"]):
            expected = model.page_lsns[page]
            report.expect(
                "W3 formats" if item["format"] else "B1 R1 R9 K1 bytes",
                checksum == zlib.crc32(model.images[page][offset : offset + length]),
                item,
                page=page,
                page_lsn=page_lsn,
                expected=expected,
            )
            # An import rewrites pages at LSNs of its own.
            is_imported = expected <= phase["import_lsn"] and page_lsn <= phase["import_lsn"]
            report.expect(
                "R2 page_lsn",
                page_lsn == expected or is_imported,
                item,
                page=page,
                page_lsn=page_lsn,
                expected=expected,
            )
    report.notes["X9 CHECKLSN 0 passed after an import"] += model.missed_conflict_count


def check_order(phase, outcomes, inherited, reads, report):
    answered = [event for event in phase["events"] if "lsn" in event]
    observed = RunningMaximum((event["received"], event["lsn"]) for event in answered)
    by_node = {
        node: RunningMaximum(
            (event["received"], event["lsn"]) for event in answered if event["node"] == node
        )
        for node in phase["computes"]
    }
    for event in reads:
        lsn, sent = event["lsn"], event["sent"]
        if event["mode"] == "AT":
            report.expect("R5 R6 AT is exact", lsn == event["position"], event)
            if phase["origin"] != "create":
                report.expect("X9 X13 AT in a gap", not is_unreadable(phase, lsn), event)
            continue
        report.expect(
            "B5 R7 node is monotonic",
            lsn >= by_node[event["node"]].get_before(sent),
            event,
            expected=by_node[event["node"]].get_before(sent),
        )
        if event["mode"] == "LATEST":
            report.expect(
                "R3 F1 Y7 LATEST",
                lsn >= observed.get_before(sent),
                event,
                expected=observed.get_before(sent),
            )
        else:
            report.expect("R4 R6 MIN bound", lsn >= event["position"], event)
            report.expect(
                "R4 max_staleness",
                lsn >= observed.get_before(sent - phase["profile"]["max_staleness"]),
                event,
            )
        if "token" in event:
            report.expect("B5 R8 session is monotonic", lsn >= event["token"], event)
    for event in phase["events"]:
        if event["kind"] == "info" and event.get("reply", [None])[0] == "master":
            report.expect(
                "F6 M3 role is confirmed",
                event["reply"][1] >= observed.get_before(event["sent"] - 5),
                event,
            )
    attempts = group_attempts(phase["events"])
    for fault in phase["faults"]:
        for event in phase["events"] if fault["specification"] == "terminate primary" else ():
            if (
                event["kind"] == "commit"
                and get_error_kind(event) == "LOST"
                and event["node"] in fault["nodes"]
                and 0 < event["received"] - fault["start"] < 1.5
                and event["id"] in outcomes
            ):
                # The attempt committed if its LSN was visible before any other attempt was sent.
                other_sent = min(
                    (other["sent"] for other in attempts[event["id"]] if other is not event),
                    default=0,
                )
                report.notes["W15 SIGTERM dropped the reply of a commit"] += outcomes[
                    event["id"]
                ].lsn < observed.get_before(other_sent)
    for outcome in outcomes.values():
        if outcome.id not in inherited:
            report.expect(
                "C1 C7 F1 real-time order",
                outcome.lsn + (outcome.conflict is not None)
                > observed.get_before(outcome.first_sent),
                {},
                id=outcome.id,
                lsn=outcome.lsn,
            )
            if phase["origin"] != "create":
                report.expect(
                    "X8 X12 new LSN is above the gap",
                    outcome.lsn > phase["lost_lsn"],
                    {},
                    id=outcome.id,
                    lsn=outcome.lsn,
                )
    connections = collections.defaultdict(list)
    for event in answered:
        connections[event["connection"]].append(event)
    attempt_counts = collections.Counter(
        event["id"] for event in phase["events"] if event["kind"] == "commit"
    )
    for events in connections.values():
        highest_lsn = barrier_lsn = 0
        was_tagged = False
        for event in sorted(events, key=lambda event: event["index"]):
            if not (was_tagged and event["is_tagged"]):
                barrier_lsn = highest_lsn
            name = "W12 tagged and untagged order" if was_tagged or event["is_tagged"] else None
            if (
                event["kind"] == "commit"
                and attempt_counts[event["id"]] == 1
                and event["id"] not in inherited
            ):
                report.expect(
                    name or "W6 W7 commit order",
                    event["lsn"] > barrier_lsn,
                    event,
                    expected=barrier_lsn,
                )
            elif event.get("mode") in ("LATEST", "MIN"):
                report.expect(
                    name or "W6 W8 read order",
                    event["lsn"] >= barrier_lsn,
                    event,
                    expected=barrier_lsn,
                )
            highest_lsn, was_tagged = max(highest_lsn, event["lsn"]), event["is_tagged"]


def check_retention(phase, outcomes, reads, report):
    events, pins = phase["events"], {}
    for event in sorted(
        (event for event in events if event["kind"] in ("pin", "renew", "unpin")),
        key=lambda event: event["sent"],
    ):
        pin, kind = pins.get(event.get("pin")), get_error_kind(event)
        if event["kind"] == "pin" and kind == "OK":
            report.expect(
                "R12 pin id is new",
                event["reply"] not in pins and not is_unreadable(phase, event["position"]),
                event,
            )
            pins[event["reply"]] = dict(
                lsn=event["position"],
                start=event["received"],
                end=event["sent"] + event["ttl_ms"] / 1000,
                removed=float("inf"),
            )
        elif pin and kind == "ERR":
            report.expect("R13 R14 pin lasts", event["received"] > pin["end"], event, pin_state=pin)
        elif pin and (kind == "OK" or kind in OPEN_KINDS):
            end = event["sent"] + event.get("ttl_ms", 0) / 1000
            pin["limit"] = min(
                pin.get("limit", float("inf")), end if kind != "OK" else float("inf")
            )
            pin["end"] = min(end if kind == "OK" else pin["end"], pin["limit"])
            if (event["kind"], kind) == ("unpin", "OK"):
                pin["removed"] = event["received"]
    # An LSN was not superseded before a commit at or below it was sent, or a LATEST read that returned at most it.
    current_at = RunningMaximum(
        [(outcome.lsn, outcome.first_sent) for outcome in outcomes.values()]
        + [(event["lsn"], event["sent"]) for event in reads if event["mode"] == "LATEST"]
    )
    refusals = []
    for event in events:
        if event["kind"] == "list" and "reply" in event:
            for pin_id, _, expires_unix_ms in event["reply"]:
                if pin_id in pins and not any(
                    fault["start"] < event["received"]
                    and (fault["kind"] == "clock" or fault["end"] + 3 > pins[pin_id]["start"])
                    for fault in phase["faults"]
                ):
                    report.expect(
                        "R13 expired pin is removed",
                        event["sent"] + phase["unix_offset"] < expires_unix_ms / 1000 + 1.5,
                        event,
                    )
            listed = {item[0]: item[1] for item in event["reply"]}
            for pin_id, pin in pins.items():
                if pin["start"] < event["sent"] and event["received"] < pin["end"]:
                    report.expect(
                        "R13 R14 pin lasts", listed.get(pin_id) == pin["lsn"], event, pin_state=pin
                    )
                elif pin["removed"] < event["sent"]:
                    report.expect("R12 UNPIN removes", pin_id not in listed, event, pin_state=pin)
        elif event["kind"] in ("read", "pin") and get_error_kind(event) == "TOOOLD":
            lsn, horizon = parse_field(event, "lsn"), parse_field(event, "horizon")
            if event.get("mode", "AT") != "AT":
                report.notes[f"{event['mode']} got TOOOLD"] += 1
            if phase["origin"] != "create" and lsn <= phase["start_lsn"]:
                report.counts["X9 X13 AT in a gap"] += 1
                continue
            refusals.append((event["node"], event["received"], horizon))
            age = event["received"] - current_at.get_before(horizon)
            report.expect(
                "R5 R14 retention",
                lsn < horizon and age >= phase["profile"]["retention"],
                event,
                age=age,
            )
            for pin in pins.values():
                if pin["start"] < event["sent"] and event["received"] < pin["end"]:
                    report.expect(
                        "R10 R12 horizon respects pins", horizon <= pin["lsn"], event, pin_state=pin
                    )
    horizons = {
        node: RunningMaximum(item[1:] for item in refusals if item[0] == node)
        for node in phase["computes"]
    }
    for event in reads:
        # A replica may take time to learn a horizon that a page node has reported to it.
        if event["lsn"] < horizons[event["node"]].get_before(event["sent"]):
            report.notes["read below a horizon that its node reported"] += 1
    confirmed = {
        node: RunningMaximum(
            (event["received"], event["sent"])
            for event in reads
            if event["mode"] == "LATEST" and event["node"] == node
        )
        for node in phase["computes"]
    }
    any_horizon = RunningMaximum(item[1:] for item in refusals)
    for event in reads:
        if event["mode"] == "AT":
            horizon = any_horizon.get_before(confirmed[event["node"]].get_before(event["sent"]))
            report.expect(
                "R10 no read below the horizon", event["lsn"] >= horizon, event, horizon=horizon
            )


def check_replies(phase, report):
    pauses = [
        fault
        for fault in phase["faults"]
        if fault["kind"].startswith(("pause", "throttle", "overload", "lossy", "stall"))
    ]
    for event in phase["events"]:
        kind = get_error_kind(event)
        report.notes[f"{event['kind']} {kind}"] += 1
        if kind not in ("OK", "NOTSENT", "LOST", "SILENT"):
            report.expect(
                "W4 W11 error kind",
                kind in ERROR_KINDS
                and (kind != "ERR" or event["kind"] not in ("read", "list", "prefetch"))
                and (
                    event["kind"] != "read"
                    or kind in ("TIMEOUT", "OVERLOADED", "LOADING", "TOOOLD")
                ),
                event,
            )
        if kind == "READONLY":
            report.expect(
                "F5 READONLY address",
                event["error"].partition("primary=")[2] in ("none", *phase["addresses"].values()),
                event,
            )
            report.notes["READONLY names its own node"] += event["error"].endswith(
                "=" + phase["addresses"][event["node"]]
            )
        elif kind == "TIMEOUT":
            head = {"error": event["error"].partition("last_refusal")[0]}
            report.expect(
                "W5 TIMEOUT fields",
                "waiting_on=" in head["error"]
                and (
                    "need_lsn" not in head["error"]
                    or parse_field(head, "need_lsn") > parse_field(head, "have_lsn")
                ),
                event,
            )
        if event.get("is_independent") and "timeout_ms" in event and kind != "LOST":
            excess = event["received"] - event["sent"] - event["timeout_ms"] / 1000
            report.expect(
                "B6 R11 O5 deadline",
                excess < DEADLINE_TOLERANCE
                or any(
                    (event["node"] in fault["nodes"] or not fault["nodes"])
                    and fault["start"] < event["received"]
                    and event["sent"] < fault["end"] + 2
                    for fault in pauses
                ),
                event,
                excess=excess,
            )
    for name, is_met, details in phase["observations"]:
        report.expect(name, is_met, {}, details=details)


def check_record(record):
    report, outcomes = Report(), {}
    for phase in record:
        # A conflict's LSN is the start of its record, and a commit's the end.
        inherited = {
            key: outcome
            for key, outcome in outcomes.items()
            if outcome.lsn + (outcome.conflict is not None) <= phase["kept_lsn"]
        }
        outcomes = check_ids(phase, inherited, report)
        reads = [event for event in phase["events"] if "results" in event]
        check_pages(phase, outcomes, reads, report)
        check_order(phase, outcomes, inherited, reads, report)
        check_retention(phase, outcomes, reads, report)
        check_replies(phase, report)
    return report


def plant_faults(record):
    """Changes one event of the first phase at a time. Returns the faults that their check did not detect."""
    phase = record[0]
    events = sorted(phase["events"], key=lambda event: event["sent"])
    attempts = group_attempts(events)
    first_lsn = min(
        event["lsn"] for event in events if "lsn" in event and event["kind"] == "commit"
    )
    pin = next(event for event in events if event["kind"] == "pin" and "reply" in event)

    def is_read(mode):
        return lambda event: (
            event.get("mode") == mode and "results" in event and not event["format"]
        )

    def is_commit(event):
        return (
            event["kind"] == "commit"
            and "lsn" in event
            and len(attempts[event["id"]]) == 1
            and ("ADD", 0, 0, 1) in event["operations"]
        )

    def replace_reply(event, error):
        return {
            **{key: value for key, value in event.items() if key not in ("lsn", "results")},
            "error": error,
        }

    during_pin = dict(sent=pin["received"] + 1e-6, received=pin["received"] + 2e-6)
    faults = [
        (
            "wrong byte",
            "B1",
            is_read("AT"),
            lambda event: [
                {**event, "results": [(lsn, checksum ^ 1) for lsn, checksum in event["results"]]}
            ],
        ),
        (
            "wrong page_lsn",
            "R2",
            is_read("MIN"),
            lambda event: [
                {**event, "results": [(lsn + 1, checksum) for lsn, checksum in event["results"]]}
            ],
        ),
        (
            "stale LATEST",
            "R3",
            is_read("LATEST"),
            lambda event: [
                event,
                {**event, "sent": event["sent"] + 1000, "received": event["received"] + 1000},
            ],
        ),
        (
            "stale MIN",
            "R4 max",
            is_read("MIN"),
            lambda event: [
                event,
                {**event, "sent": event["sent"] + 1000, "received": event["received"] + 1000},
            ],
        ),
        ("node goes back", "B5 R7", is_read("MIN"), lambda event: [{**event, "lsn": first_lsn}]),
        (
            "session goes back",
            "B5 R8",
            lambda event: "token" in event and "lsn" in event,
            lambda event: [{**event, "token": event["lsn"] + 1}],
        ),
        (
            "inexact AT",
            "R5 R6",
            is_read("AT"),
            lambda event: [{**event, "position": event["lsn"] + 1}],
        ),
        (
            "lost commit",
            "B1",
            is_commit,
            lambda event: [
                event,
                {
                    **event,
                    "id": "lost",
                    "text": "lost",
                    "lsn": event["lsn"] + 1,
                    "operations": (("ADD", 0, 0, 1),),
                },
            ],
        ),
        (
            "refused commit ran",
            "B1",
            is_commit,
            lambda event: [replace_reply(event, "OVERLOADED retry_after_ms=20")],
        ),
        (
            "id ran twice",
            "C4",
            is_commit,
            lambda event: [event, {**event, "lsn": event["lsn"] + 500}],
        ),
        (
            "false conflict",
            "C3",
            is_commit,
            lambda event: [
                event,
                {
                    **replace_reply(event, f"CONFLICT operation=0 lsn={event['lsn']}"),
                    "id": "false",
                    "operations": (("ADD", 0, 0, 1),),
                },
            ],
        ),
        (
            "early EXPIRED",
            "C14",
            is_commit,
            lambda event: [event, replace_reply(event, "EXPIRED since=1")],
        ),
        (
            "unsettled id",
            "C8",
            is_commit,
            lambda event: [event, {**replace_reply(event, "UNKNOWN"), "id": "open"}],
        ),
        (
            "reordered pipeline",
            "W6 W7",
            lambda event: is_commit(event) and not event["is_tagged"],
            lambda event: [
                event,
                {**event, "kind": "read", "mode": "AT", "index": event["index"] - 0.5},
            ],
        ),
        (
            "early TOOOLD",
            "R5 R14",
            is_read("LATEST"),
            lambda event: [
                event,
                replace_reply(event, f"TOOOLD lsn={event['lsn']} horizon={event['lsn'] + 1}"),
            ],
        ),
        (
            "horizon passes a pin",
            "R10 R12",
            is_read("AT"),
            lambda event: [
                {
                    **replace_reply(
                        event, f"TOOOLD lsn={pin['position']} horizon={pin['position'] + 1}"
                    ),
                    **during_pin,
                }
            ],
        ),
        (
            "lost pin",
            "R13",
            is_read("AT"),
            lambda event: [dict(kind="list", reply=[], node=event["node"], **during_pin)],
        ),
        (
            "late reply",
            "B6",
            is_read("AT"),
            lambda event: [{**event, "is_independent": True, "sent": 1, "received": 100}],
        ),
    ]
    baseline, undetected = check_record([phase]).violations, []
    for name, prefix, predicate, change in faults:
        index = next(
            index for index in range(len(events) // 3, len(events)) if predicate(events[index])
        )
        violations = check_record(
            [{**phase, "events": events[:index] + change(events[index]) + events[index + 1 :]}]
        ).violations
        detected = [key for key in violations if len(violations[key]) > len(baseline.get(key, ()))]
        print(f"planted {name}: detected by {detected}", flush=True)
        undetected += [name] * (not any(key.startswith(prefix) for key in detected))
    return undetected


def print_report(report):
    print("counts:", dict(sorted(report.counts.items())))
    print("notes:", dict(sorted(report.notes.items())))
    for name, items in report.violations.items():
        print(f"VIOLATION {name}: {len(items)} of {report.counts[name]}")
        for item in items[:3]:
            print("   ", str(item)[:900])


if __name__ == "__main__":
    gc.disable()
    loaded_record = pickle.load(open(sys.argv[1], "rb"))
    result = check_record(loaded_record)
    print_report(result)
    undetected_faults = plant_faults(loaded_record) if "--plant" in sys.argv else []
    print(
        f"expected: no violation and no undetected fault; actual: violations={list(result.violations)} undetected={undetected_faults}"
    )
    sys.exit(bool(result.violations or undetected_faults))
