"""Runs a command, and gives a short time slice to those of its processes that match a pattern.

usage: short_time_slice.py PATTERN COMMAND...

From Linux 6.12 on, a waking thread with a shorter slice can preempt a running one. It needs no
privilege. See journal/design/write-lock.md.
"""

import contextlib
import ctypes
import re
import struct
import subprocess
import sys
import time
from pathlib import Path

# The number of sched_setattr on x86-64.
SCHED_SETATTR = 314
SLICE_NS = 100_000
ATTRIBUTES = struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, SLICE_NS, 0, 0)


def shorten_slices(pid: str, pattern: str, changed_threads: set[str]) -> None:
    with contextlib.suppress(OSError):
        is_match = re.search(pattern, Path(f"/proc/{pid}/cmdline").read_text())
        for thread in Path(f"/proc/{pid}/task").iterdir():
            if is_match and thread.name not in changed_threads:
                ctypes.CDLL(None).syscall(SCHED_SETATTR, int(thread.name), ATTRIBUTES, 0)
                changed_threads.add(thread.name)
            for child_pid in (thread / "children").read_text().split():
                shorten_slices(child_pid, pattern, changed_threads)


def main() -> int:
    process = subprocess.Popen(sys.argv[2:])
    changed_threads: set[str] = set()
    while process.poll() is None:
        shorten_slices(str(process.pid), sys.argv[1], changed_threads)
        time.sleep(0.1)
    print(f"thread_count={len(changed_threads)}")
    return process.returncode


sys.exit(main())
