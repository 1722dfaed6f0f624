"""Prints the share of a running process's CPU samples that are in the code of its metrics.

Usage: metrics_share.py PID SECONDS

Build with CARGO_PROFILE_RELEASE_DEBUG=line-tables-only. A sample counts if its function, or one that it is
inlined into, is in a file of metrics, latencies or the slow log. Clock readings are shown apart.
"""

import re
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

METRICS_PATH = re.compile(r"crates/porthold\S*(metrics|slow_log|session/latency)")


def run_command(arguments: list[str], text: str = "") -> str:
    return subprocess.run(arguments, input=text, capture_output=True, text=True, check=True).stdout


def record_samples(pid: str, seconds: str) -> list[tuple[int, str]]:
    """Returns the address and the object file of each sample."""
    with tempfile.TemporaryDirectory() as directory:
        path = f"{directory}/perf.data"
        options = ["-e", "cpu-clock", "-F", "1000", "-p", pid, "-o", path]
        run_command(["perf", "record", *options, "--", "sleep", seconds])
        lines = run_command(["perf", "script", "-i", path, "-F", "ip,dso"]).splitlines()
    return [(int(line.split()[0], 16), line.split()[1].strip("()")) for line in lines]


def main() -> None:
    pid, seconds = sys.argv[1:]
    binary = str(Path(f"/proc/{pid}/exe").readlink())
    mappings = Path(f"/proc/{pid}/maps").read_text().splitlines()
    base_address = int(next(line for line in mappings if binary in line).split("-")[0], 16)
    samples = record_samples(pid, seconds)
    counts = Counter(address - base_address for address, name in samples if name == binary)
    output = run_command(["addr2line", "-a", "-i", "-e", binary], "\n".join(map(hex, counts)))
    file_counts: Counter[str] = Counter()
    for entry in re.split(r"^0x", output, flags=re.MULTILINE)[1:]:
        address, *frames = entry.splitlines()
        if matches := [frame for frame in frames if METRICS_PATH.search(frame)]:
            file_counts[matches[-1].split("crates/")[-1].split(":")[0]] += counts[int(address, 16)]
    clock_count = sum(name == "[vdso]" for _, name in samples)
    print(
        f"samples={len(samples)} metrics={file_counts.total() / len(samples):.2%}"
        f" all clock readings={clock_count / len(samples):.2%} {file_counts.most_common(4)}"
    )


if __name__ == "__main__":
    main()
