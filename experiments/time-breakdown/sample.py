"""Prints one JSON line a second with the cumulative times of this machine and its Porthold processes."""

import json
import os
import time
from contextlib import suppress
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def find_processes() -> dict[int, str]:
    """Maps the id of each Porthold process to its node name, or to its subcommand."""
    names = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, IndexError):
            arguments = (directory / "cmdline").read_text().split("\0")
            if Path(arguments[0]).name == "porthold":
                names[int(directory.name)] = arguments[4] if arguments[1] == "node" else arguments[1]
    return names


def read_process(process_id: int) -> dict[str, object]:
    """Reads the process's CPU seconds, and each thread's seconds on a core and in a run queue."""
    directory = Path(f"/proc/{process_id}")
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    threads = {}
    for task in (directory / "task").iterdir():
        running_ns, queued_ns, switch_count = (int(value) for value in (task / "schedstat").read_text().split())
        threads[task.name] = [running_ns / 1e9, queued_ns / 1e9, switch_count]
    return {"user": int(fields[11]) / TICKS_PER_SECOND, "system": int(fields[12]) / TICKS_PER_SECOND, "threads": threads}


def read_machine() -> dict[str, float]:
    """Reads the seconds of all cores in each state, and the seconds for which the busiest disk had a request."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    times = {state: int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks, strict=False)}
    disks = Path("/proc/diskstats").read_text().splitlines()
    times["disk"] = max(int(line.split()[12]) for line in disks) / 1000
    return times


def main() -> None:
    while True:
        processes = {}
        for process_id, name in find_processes().items():
            with suppress(OSError, ValueError):
                processes[f"{name} {process_id}"] = read_process(process_id)
        print(json.dumps({"time": time.time(), "machine": read_machine(), "processes": processes}), flush=True)
        time.sleep(1)


if __name__ == "__main__":
    main()
