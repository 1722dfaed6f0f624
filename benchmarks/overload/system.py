"""Commands and waits."""

import subprocess
import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def run_command(command: str, *arguments: object, input_text: str | None = None) -> str:
    """Runs the words of `command` followed by `arguments`, and returns the standard output."""
    words = [*command.split(), *map(str, arguments)]
    result = subprocess.run(words, input=input_text, capture_output=True, text=True, check=False)
    if result.returncode:
        raise RuntimeError(f"{words} has exit_code={result.returncode}: {result.stderr.strip()}")
    return result.stdout


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def wait_until(condition: Callable[[], T | None], description: str, timeout_seconds: int = 60) -> T:
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout_seconds={timeout_seconds} passed before {description}")
        time.sleep(0.1)
    return result
