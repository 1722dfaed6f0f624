"""Checks the directories written by record.py against the promises. Exits 1 on a violation."""

import gc
import sys
from pathlib import Path

import chain
import outcomes
import retention
import sessions
import sqlite_payments
import transfers
from history import Verdict, index_maximum, load_events


def list_read_lsns(reads):
    """Returns the reply time and LSN of each read that chose its own LSN."""
    return [(r[2], r[5][0]) for r in reads if isinstance(r[5], list) and r[3][0] != "AT"]


def check_commands(events, verdict):
    [(*_, retention_seconds, has_credentials)] = events["settings"]
    commits, seen = transfers.check_commits(events["commits"], verdict)
    chain_commits, page_reads = chain.check_pipelines(events["pipeline"], verdict)
    page_reads += events["page read"]
    slice_reads = events["read"] + events["pipelined read"]
    reads = slice_reads + page_reads + events["region read"]
    settled, committed = outcomes.check_ids(events["outcomes"], len(commits), verdict)
    get_seen_lsn = index_maximum(seen + committed + list_read_lsns(reads))
    transfers.check_pages(commits, slice_reads, get_seen_lsn, verdict)
    outcomes.check_regions(settled, events["region read"], get_seen_lsn, verdict)
    transfers.check_positions(reads, get_seen_lsn, verdict)
    transfers.summarize_reads(events["read"], verdict)
    chain.check_whole_pages(chain_commits, page_reads, verdict)
    retention.check_pins(events["pin"], reads, retention_seconds, verdict)
    retention.check_horizon([commit[:2] for commit in commits], reads, retention_seconds, verdict)
    sessions.check_sessions(events, has_credentials, verdict)


def check_outcomes(events, verdict):
    reads = events["region read"]
    settled, committed = outcomes.check_ids(events["outcomes"], 0, verdict)
    get_seen_lsn = index_maximum(committed + list_read_lsns(reads))
    outcomes.check_regions(settled, reads, get_seen_lsn, verdict)
    transfers.check_positions(reads, get_seen_lsn, verdict)


def check_events(events):
    verdict = Verdict()
    if events["attempt"]:
        sqlite_payments.check_payments(events, verdict)
    else:
        (check_commands if events["commits"] else check_outcomes)(events, verdict)
    return verdict


if __name__ == "__main__":
    gc.disable()
    verdict = check_events(load_events(*map(Path, sys.argv[1:])))
    print(*verdict.lines, sep="\n")
    for promise, count in sorted(verdict.coverage.items()):
        print(f"{count:9} checked {verdict.violations[promise]:6} violated  {promise}")
    sys.exit(bool(verdict.violations))
