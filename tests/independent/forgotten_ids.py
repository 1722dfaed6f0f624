"""Resends each kind of id after more commits than a primary remembers. Exits 1 on a violation.

usage: python3 tests/independent/forgotten_ids.py target/release/porthold

It also prints the rate of the commits in between, whose ids are undated.
"""

import multiprocessing
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

from client import Client, Cluster, encode_command
from history import SETTLE_TIMEOUT_SECONDS, Verdict

# A primary searches the log for undated ids from 2 million commits on, and forgets from 4 million.
PHASE_COMMIT_COUNTS = 1_920_000, 2_400_000
PROCESS_COUNT, PIPELINE_DEPTH = 8, 500
TRANSIENT_REPLIES = "LOST", "UNSENT", "READONLY", "LOADING", "TIMEOUT", "OVERLOADED"


def settle_commands(client, commands, transient_replies=(*TRANSIENT_REPLIES, "UNKNOWN")):
    """Returns the replies of `commands`, sending again those that fail with a transient error."""
    replies, deadline = {}, time.monotonic() + SETTLE_TIMEOUT_SECONDS
    while unsettled := [command for command in commands if command not in replies]:
        assert time.monotonic() < deadline, f"unsettled_count={len(unsettled)}"
        pairs = zip(unsettled, client.send_commands(unsettled))
        replies.update(pair for pair in pairs if pair[1] not in transient_replies)
    return [replies[command] for command in commands]


def settle_command(client, *words):
    return settle_commands(client, [encode_command(*words)])[0]


def commit_filler(cluster, numbers):
    client = Client(cluster, 0)
    for start in range(0, len(numbers), PIPELINE_DEPTH):
        batch = numbers[start : start + PIPELINE_DEPTH]
        commands = [b"TXN.COMMIT f%d WRITE %d 0 x\r\n" % (n, 1000 + n % 10_000) for n in batch]
        assert all(isinstance(reply, int) for reply in settle_commands(client, commands))


def run_filler_phases(cluster):
    first_number = 0
    for count in PHASE_COMMIT_COUNTS:
        numbers, start = range(first_number, first_number + count), time.monotonic()
        shares = [(cluster, numbers[index::PROCESS_COUNT]) for index in range(PROCESS_COUNT)]
        with multiprocessing.Pool(PROCESS_COUNT) as pool:
            pool.starmap(commit_filler, shares)
        print(f"commits={numbers} commits_per_second={count / (time.monotonic() - start):.0f}")
        first_number += count


def create_uuid_v7(offset_seconds=0):
    digits = f"{time.time_ns() // 1_000_000 + 1000 * offset_seconds:012x}7{uuid.uuid4().hex[13:]}"
    return str(uuid.UUID(digits))


def check_resends(cluster, run_command, verdict):
    primary, replica = cluster.create_clients()
    since_lsn = settle_command(primary, "PAGE.READ", 0, 0, 8)[0]
    commits = {
        "undated": ("order-1", "ADD", 1, 0, 1),
        "undated conflict": ("order-2", "CHECKMIN", 2, 0, 1, "ADD", 2, 0, 1),
        "UUIDv7": (create_uuid_v7(), "ADD", 3, 0, 1),
        "SINCE": ("order-4", "SINCE", since_lsn, "ADD", 4, 0, 1),
    }
    first = {kind: settle_command(primary, "TXN.COMMIT", *words) for kind, words in commits.items()}
    assert [isinstance(reply, int) for reply in first.values()] == [True, False, True, True], first
    settle_command(primary, "TXN.COMMIT", "deposit", "ADD", 2, 0, 1)
    run_filler_phases(cluster)

    def check_node(label, client):
        reply = settle_command(client, "TXN.COMMIT", create_uuid_v7(), "ADD", 5, 0, 1)
        verdict.require(f"new UUIDv7 {label}", isinstance(reply, int), reply)
        for kind, words in commits.items():
            [reply] = settle_commands(client, [encode_command("TXN.COMMIT", *words)], TRANSIENT_REPLIES)
            verdict.require(f"{kind} {label}", reply == first[kind], reply, first[kind])
        slices = [word for page in range(1, 5) for word in (page, 0, 8)]
        _, *slices = settle_command(client, "PAGE.READ", "FORMAT", "I64", *slices)
        balances = [int(balance) for _, balance in slices]
        verdict.require(f"balances {label}", balances == [1] * 4, balances)

    check_node("before failover", primary)
    run_command("fault", "kill", "primary")
    run_command("promote", "replica-0")
    check_node("after failover", replica)
    run_command("fault", "restart", "*", "--cold")
    check_node("after a restart", replica)


def check_binary(binary):
    verdict = Verdict()
    with tempfile.TemporaryDirectory() as directory:

        def run_command(name, *arguments):
            command = [binary, name, "--dir", directory, *arguments]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

        run_command("up", "--detach", "--replicas", "1", "--cache-size", "128MiB")
        try:
            check_resends(Cluster(Path(directory) / "cluster.toml"), run_command, verdict)
        finally:
            run_command("down")
    print(*verdict.lines, f"checks={len(verdict.coverage)} violated={len(verdict.violations)}", sep="\n")
    return not verdict.violations


if __name__ == "__main__":
    sys.exit(not check_binary(sys.argv[1]))
