"""Runs `porthold bench`, and prints where each role's time goes in the 5 s from START_S on.

Usage: profile_run.py START_S PORTHOLD bench ARGUMENT...

START_S counts from the start of the warm-up. It needs `perf`, and a machine that runs no other Porthold process.
"""

import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from typing import Any

from sample import find_processes, read_machine, read_process

WINDOW_S = 5
SAMPLES_PER_SECOND = 499
KERNEL_CATEGORIES = {
    "kernel copy": r"copy_|rep_movs|memcpy|clear_page|memset|check_.*object",
    "wake-up": r"sched|wake|switch|futex|ep_|epoll|eventfd|unlock_irq|timer|enqueue_|dequeue_|ipi|_fair|update_",
    "network": r"tcp|skb|sock|^_*ip_|net|sk_|nf_|dev_|loopback|backlog|unix|softirq|alloc|free|page|memcg",
}
REPORT_LINE = re.compile(r"^(queries|commits|cache|CPU a|machine|generator|violations|result|readers|fetches) ")


def get_category(symbol: str, library: str) -> str:
    if "kernel" in library:
        matches = (name for name, pattern in KERNEL_CATEGORIES.items() if re.search(pattern, symbol))
        return next(matches, "other kernel")
    if module := re.search(r"porthold_(\w+::\w+)", symbol):
        return module[1]
    if "libc" in library:
        return "libc"
    return re.sub(r"^<|::.*", "", symbol)[:24]


def get_role(name: str) -> str:
    return re.sub(r"-\d+$", "", name)


def print_role_times(role: str, pairs: list[tuple[Any, Any]], seconds: float) -> None:
    """Prints the cores that `role` used, from each of its processes' readings before and after `seconds`."""
    user = sum(after["user"] - before["user"] for before, after in pairs)
    system = sum(after["system"] - before["system"] for before, after in pairs)
    threads = [
        [(new - old) / seconds for old, new in zip(before["threads"].get(thread_id, [0, 0, 0]), times, strict=True)]
        for before, after in pairs
        for thread_id, times in after["threads"].items()
    ]
    busiest = " ".join(f"{thread[0]:.2f}" for thread in sorted(threads, reverse=True)[:6])
    queued = sum(thread[1] for thread in threads)
    switches = sum(thread[2] for thread in threads)
    print(
        f"{role} x{len(pairs)}: user {user / seconds:.2f}, kernel {system / seconds:.2f}, queued {queued:.2f}, "
        f"{switches:.0f} switches/s, busiest threads {busiest}"
    )


def count_samples(profile_path: str, names: dict[int, str]) -> dict[str, Counter[str]]:
    command = ["perf", "script", "-i", profile_path, "-F", "pid,ip,sym,dso"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    samples: dict[str, Counter[str]] = defaultdict(Counter)
    for process_id, symbol, library in re.findall(r"^ *(\d+) +\w+ (.*) \((.*)\)$", output, re.MULTILINE):
        if name := names.get(int(process_id)):
            samples[get_role(name)][get_category(symbol, library)] += 1
    return samples


def main() -> None:
    bench = subprocess.Popen(sys.argv[2:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert bench.stdout is not None
    next(line for line in bench.stdout if "the clock runs" in line)
    time.sleep(float(sys.argv[1]))

    names = find_processes()
    with tempfile.NamedTemporaryFile() as profile:
        started_at = time.monotonic()
        machine_before = read_machine()
        before = {process_id: read_process(process_id) for process_id in names}
        record = ["perf", "record", "-qaBN", "-e", "cpu-clock", "-F", str(SAMPLES_PER_SECOND), "-o", profile.name]
        subprocess.run([*record, "sleep", str(WINDOW_S)], check=True)
        after = {process_id: read_process(process_id) for process_id in names}
        machine_after = read_machine()
        seconds = time.monotonic() - started_at
        report = bench.communicate()[0]
        samples = count_samples(profile.name, names)

    print("\n".join(line for line in report.splitlines() if REPORT_LINE.match(line)))
    print(", ".join(f"{state} {(machine_after[state] - value) / seconds:.2f}" for state, value in machine_before.items()))
    for role, counts in sorted(samples.items()):
        process_ids = [process_id for process_id, name in names.items() if get_role(name) == role]
        print_role_times(role, [(before[process_id], after[process_id]) for process_id in process_ids], seconds)
        categories = counts.most_common(6 if role in ("log", "page", "primary") else 22)
        print("  %: " + ", ".join(f"{name} {100 * count / counts.total():.1f}" for name, count in categories))


if __name__ == "__main__":
    main()
