"""The recording processes, their files, and the verdict on them.

An event is a tuple (kind, node, send time, reply time, details...). All times are of one clock.
"""

import multiprocessing
import pickle
import signal
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate

SETTLE_TIMEOUT_SECONDS = 60

is_stopping = multiprocessing.RawValue("b", 0)
# Shared by all processes, so that a session token moves between computes.
session_token = multiprocessing.RawValue("q", 0)


def stop_after(seconds):
    """Sets `is_stopping` after `seconds`, or on SIGTERM."""
    print(f"start_unix_time={time.time():.2f}", flush=True)
    for stop_signal in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(stop_signal, lambda *_: setattr(is_stopping, "value", 1))
    signal.alarm(seconds)


def continue_until_settled(has_open_commits):
    """Yields until `is_stopping`, and then while `has_open_commits()`, up to the settle timeout."""
    while not is_stopping.value:
        yield
    deadline = time.monotonic() + SETTLE_TIMEOUT_SECONDS
    while has_open_commits() and time.monotonic() < deadline:
        yield


def start_process(function, options, *arguments):
    """Runs `function(record, options, *arguments)`. A recorded event survives SIGKILL."""
    name = "-".join(map(str, [function.__name__, *arguments]))

    def run_process():
        with open(options.output_directory / f"{name}.history", "wb", buffering=0) as file:

            def record(kind, node, sent, *details):
                file.write(pickle.dumps((kind, node, sent, time.monotonic(), *details)))

            function(record, options, *arguments)

    process = multiprocessing.get_context("fork").Process(target=run_process, name=name)
    process.start()
    return process


def join_processes(processes):
    """Returns whether every process succeeded."""
    for process in processes:
        process.join()
    return not any(process.exitcode for process in processes)


def mark_killed(directory, name):
    """Records that SIGKILL ended the writer of `name`.history, which can truncate its last event."""
    (directory / f"{name}.killed").touch()


def load_events(*directories, pattern="*.history"):
    """Returns each kind's events, without the kind, in order of send time.

    An unreadable event is an error, unless it is the last of a file that `mark_killed` has marked.
    """
    events = defaultdict(list)
    for path in (path for directory in directories for path in directory.glob(pattern)):
        with open(path, "rb") as file:
            while file.peek(1):
                offset = file.tell()
                try:
                    kind, *event = pickle.load(file)
                except (EOFError, pickle.UnpicklingError):
                    location = f"path={path} offset={offset}"
                    is_killed = path.with_suffix(".killed").exists()
                    assert is_killed, f"unreadable event of a process that was not killed: {location}"
                    assert not file.read(), f"an unreadable event is not the last: {location}"
                    break
                events[kind].append(event)
    for events_of_kind in events.values():
        events_of_kind.sort(key=lambda event: event[1])
    return events


def index_maximum(pairs):
    """Returns a function from a key to the highest value of the (key, value) `pairs` below it."""
    pairs = sorted(pairs)
    keys = [key for key, _ in pairs]
    maxima = [0, *accumulate((value for _, value in pairs), max)]
    return lambda key: maxima[bisect_left(keys, key)]


class Verdict:
    """Counts violations, and how often each promise was put to the test."""

    def __init__(self):
        self.violations, self.coverage, self.lines = Counter(), Counter(), []

    def require(self, promise, is_kept, *details):
        self.coverage[promise] += 1
        if not is_kept:
            self.violations[promise] += 1
            if self.violations[promise] <= 3:
                self.add_line("VIOLATION", promise, *details)

    def add_line(self, *words):
        self.lines.append(" ".join(map(str, words)))

    def add_gaps(self, label, times, start_time):
        times = sorted(times)
        gaps = [(a - start_time, b - a) for a, b in zip(times, times[1:]) if b - a > 0.3]
        self.add_line(f"gaps in {label}:", *(f"{start:.1f}+{length:.2f}" for start, length in gaps))
