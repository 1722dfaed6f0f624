"""Runs C readers of three computes under random faults, and checks all that they read against all that they committed.

It checks exact pages and page LSNs (P1), that exactly the acknowledged commits took effect, once each (P2), that no snapshot of a session
or a compute goes backwards (P3), `LATEST`, `max_staleness` and pins. The readers fork with commits in flight, get a signal every 2 ms, and
sleep in the middle of copies. With --control, it injects no fault. With --plant, the check must fail: it leaves out one commit.
"""

import argparse
import bisect
import collections
import random
import subprocess
import sys
import time
from pathlib import Path

from cluster import PAGE_SIZE, Cluster
from reader_support import build_reader

MAX_STALENESS_MS = 2000
# A read's checksum gives word `index` the weight `2 * index + 1`.
TOTAL_WEIGHT = (PAGE_SIZE // 8) ** 2
FAULTS = "restart,restart,cold,stop,kill,pause,isolate,lag,skip,wipe,resize,resize,promote,log,page"
REPAIRS = {"stop": "start", "kill": "start", "pause": "resume", "isolate": "heal"}


def inject_fault(nodes, fault, generator):
    compute = generator.choice(nodes.computes)
    if fault in REPAIRS:
        nodes.run_command("fault", fault, compute)
        time.sleep(generator.uniform(0.2, 3))
        nodes.run_command("fault", REPAIRS[fault])
    elif fault == "lag":
        nodes.run_command("fault", "lag", generator.choice(["replica-1", "page-0"]))
        time.sleep(generator.uniform(0.2, 4.5))
        nodes.run_command("fault", "lag", "--bytes", "0B")
    elif fault == "skip":
        # The horizon passes the replica once the pins have moved on, so its replay skips.
        nodes.run_command("fault", "isolate", "replica-1")
        time.sleep(12)
        nodes.run_command("fault", "heal")
    elif fault == "resize":
        nodes.try_call(compute, "CACHE.RESIZE", generator.choice(["1MiB", "2MiB", "8MiB", "64MiB"]))
    else:
        commands = {
            "restart": ["fault", "restart", compute],
            "cold": ["fault", "restart", compute, "--cold"],
            "wipe": ["fault", "wipe-cache", compute],
            "promote": ["promote", generator.choice(["primary", "replica-0"])],
            "log": ["fault", "restart", generator.choice(nodes.logs)],
            "page": ["fault", "restart", generator.choice(nodes.pages)],
        }
        nodes.run_command(*commands[fault])


def compute_versions(commits):
    """Returns the (page_lsn, checksum) of each version of each page, oldest first."""
    versions = collections.defaultdict(lambda: [(0, 0)])
    for lsn, operations in sorted(commits):
        for operation in operations:
            kind, *numbers = operation.split(",")
            first_page, argument, value = map(int, numbers)
            for page in range(first_page, first_page + (argument if kind == "discard" else 1)):
                checksum = value * TOTAL_WEIGHT
                if kind == "add":
                    checksum = versions[page][-1][1] + value * (2 * argument + 1)
                versions[page].append((lsn, checksum % 2**64))
    return versions


def find_violations(directory, must_plant):
    commits = []
    reads = []
    violations = []
    counts = collections.Counter()
    for path in Path(directory).glob("*.history"):
        for line in path.read_text().splitlines():
            kind, *words = line.split()
            if kind == "commit":
                commits.append((int(words[0]), words[1:]))
            elif kind == "read":
                reads.append(tuple(map(int, words)))
            elif kind == "count":
                counts[words[0]] += int(words[1])
            else:
                violations.append(line)
    assert commits and reads, "the readers recorded nothing"
    if len({lsn for lsn, _ in commits}) < len(commits):
        violations.append("two commits have one LSN")
    versions = compute_versions(sorted(commits)[:-1] if must_plant else commits)
    for page, snapshot, *actual in reads:
        index = bisect.bisect_right(versions[page], snapshot, key=lambda version: version[0]) - 1
        expected = versions[page][index]
        if tuple(actual) != expected:
            violations.append(f"{page=} {snapshot=} {expected=} {actual=}")
    print(*violations[:10], sep="\n")
    print(f"violation_count={len(violations)} commit_count={len(commits)} {dict(sorted(counts.items()))}")
    return violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=int, default=45, help="in seconds, at most 900")
    parser.add_argument("--faults", default=FAULTS)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--plant", action="store_true")
    arguments = parser.parse_args()
    if not 1 <= arguments.duration <= 900:
        parser.error(f"duration={arguments.duration} is not in 1 to 900")
    settings = [f"max_staleness={MAX_STALENESS_MS}ms", "retention=3s", "cache_size=16MiB", *arguments.set]
    options = ["--replicas", 2, "--candidates", 1, *(f"--set={setting}" for setting in settings)]
    generator = random.Random(arguments.seed)
    with Cluster(*options, is_supervised=True) as nodes:
        program = build_reader("attached_history", nodes.directory)
        numbers = map(str, [arguments.duration, arguments.seed, MAX_STALENESS_MS])
        command = [program, nodes.file, nodes.directory, *numbers, *nodes.computes]
        readers = subprocess.Popen(command, stdout=subprocess.PIPE)
        assert readers.stdout.readline() == b"attached\n"
        end_time = time.monotonic() + arguments.duration - 3
        fault_count = 0
        while time.monotonic() < end_time and not arguments.control:
            inject_fault(nodes, generator.choice(arguments.faults.split(",")), generator)
            fault_count += 1
            time.sleep(generator.uniform(0.1, 1))
        assert readers.wait(arguments.duration + 60) == 0, "a reader failed"
        print(f"{fault_count=}")
        sys.exit(bool(find_violations(nodes.directory, arguments.plant)))


main()
