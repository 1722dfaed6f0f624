"""Resends each kind of id after the import of more ids than a log remembers. Exits 1 on a violation.

usage: python3 tests/independent/backed_up_ids.py target/release/porthold [SOURCE_BINARY]

SOURCE_BINARY, of format version 2 or later, writes the database, which is upgraded before the export.
"""

import multiprocessing
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from client import Cluster
from forgotten_ids import PROCESS_COUNT, commit_filler, create_uuid_v7, settle_command
from history import Verdict

# The log's recent files hold 5 million ids, so the first ones are left only in its archive.
FILLER_COUNT = 7_200_000


def commit_each_kind(client, label):
    """Returns the words and the reply of a payment and of a conflict, for each kind of id."""
    since_lsn = settle_command(client, "PAGE.READ", 0, 0, 8)[0]
    commits = {}
    for name, check in [("payment", ()), ("conflict", ("CHECKMIN", 2, 0, 1))]:
        prefix = f"{label}-{name}"
        ids = {"undated": [prefix], "UUIDv7": [create_uuid_v7()], "SINCE": [f"{prefix}-s", "SINCE", since_lsn]}
        for kind, id_words in ids.items():
            words = ("TXN.COMMIT", *id_words, *check, "ADD", 1, 0, 100)
            commits[f"{prefix} {kind}"] = words, settle_command(client, *words)
    return commits


def write_source(cluster):
    """Returns commits, each with the reply that a resend must get."""
    primary, _ = cluster.create_clients()
    commits = commit_each_kind(primary, "old")
    # A UUIDv7 must be from a later second than the forgotten ones.
    time.sleep(1)
    shares = [(cluster, range(index, FILLER_COUNT, PROCESS_COUNT)) for index in range(PROCESS_COUNT)]
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        pool.starmap(commit_filler, shares)
    commits |= commit_each_kind(primary, "recent")
    settle_command(primary, "TXN.COMMIT", "deposit", "ADD", 2, 0, 1)
    return commits


def check_resends(cluster, label, commits, verdict, has_old_uuids):
    primary, _ = cluster.create_clients()
    for name, (words, expected) in commits.items():
        if name.startswith("old-") and name.endswith("UUIDv7") and not has_old_uuids:
            expected = "EXPIRED"
        reply = settle_command(primary, *words)
        verdict.require(f"{name} in {label}", reply == expected, reply, expected)
    reply = settle_command(primary, "TXN.COMMIT", create_uuid_v7(), "ADD", 3, 0, 1)
    verdict.require(f"new UUIDv7 in {label}", isinstance(reply, int), reply)
    _, (_, balance) = settle_command(primary, "PAGE.READ", "FORMAT", "I64", 1, 0, 8)
    verdict.require(f"balance in {label}", int(balance) == 600, balance)


def check_binary(binary, source_binary, directory):
    verdict, commits = Verdict(), None
    for index, label in enumerate(["source", "copy", "second-copy"]):

        def run_command(*arguments, executable=binary):
            start = time.monotonic()
            command = [executable, *arguments, "--dir", directory / label]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            print(f"{label}: {arguments[0]} took {time.monotonic() - start:.1f} s")

        def start_cluster(executable):
            run_command("up", "--detach", "--replicas", "1", "--cache-size", "128MiB", executable=executable)
            return Cluster(directory / label / "cluster.toml")

        try:
            if commits:
                run_command("import", directory / f"{index - 1}.backup")
            else:
                commits = write_source(start_cluster(source_binary))
                run_command("down", executable=source_binary)
            # Only the log of this release keeps the dated ids before the last 5 million outcomes.
            has_old_uuids = label == "source" and source_binary == binary
            check_resends(start_cluster(binary), label, commits, verdict, has_old_uuids)
            backup = directory / f"{index}.backup"
            run_command("export", backup)
            print(f"{label}: backup_bytes={backup.stat().st_size}")
        finally:
            run_command("down")
    print(*verdict.lines, f"checks={len(verdict.coverage)} violated={len(verdict.violations)}", sep="\n")
    return not verdict.violations


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        sys.exit(not check_binary(sys.argv[1], sys.argv[-1], Path(directory)))
