"""Runs the Rust programs of tests/bugs/drivers, and parses their output."""

import collections
import os

Call = collections.namedtuple("Call", "start_ms duration_ms primary_name result")


def get_driver(name):
    """Returns the path of the program that tests/bugs/run has built from drivers/src/bin/`name`.rs."""
    return os.path.join(os.environ["DRIVER_DIRECTORY"], name)


def parse_calls(text):
    rows = [line.split(" ", 3) for line in text.splitlines() if line[:1].isdigit()]
    return sorted(
        Call(int(start), int(duration), primary, result)
        for start, duration, primary, result in rows
    )
