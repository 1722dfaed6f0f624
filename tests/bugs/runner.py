#!/usr/bin/env python3
"""Runs bug scripts on real processes, each in its own namespaces. Needs root. See docs/internals/testing.md."""

import argparse
import glob
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import tomllib

DIRECTORY = Path(__file__).resolve().parent
ROOT = DIRECTORY.parents[1]
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
TIMEOUT_S = 600
DURATIONS_PATH = DIRECTORY / "durations.toml"
DURATIONS_HEADER = "# Seconds that each script takes. `run --record-durations` writes this file.\n"
# A script with no recorded duration can be long, so it starts early.
DEFAULT_DURATION_S = 60
# The average script uses half a core. The rest is slack for bursts. See journal/design/ci-time.md.
DEFAULT_CORE_COUNT = 2
# A script's processes and shared memory end with its namespaces.
UNSHARE = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-c"]
SET_UP = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; "$@"; exit $?'


class Result(NamedTuple):
    is_expected: bool
    duration_s: float


def find_script(name: str) -> Path:
    paths = [Path(name).resolve()] if name.endswith(".py") else list(DIRECTORY.glob(f"*/{name}.py"))
    if len(paths) != 1:
        sys.exit(f"name={name} matches {len(paths)} scripts")
    return paths[0]


def prepare_environment(scripts: list[Path]) -> dict[str, str]:
    if "PORTHOLD_BIN" not in os.environ:
        subprocess.run(["cargo", "build", "--release", "--workspace", "-q"], cwd=ROOT, check=True)
    redis_directories = {version: TARGET_DIRECTORY / f"redis-py-{version}" for version in (5, 8)}
    if any(re.search("safe_payment|import redis", script.read_text()) for script in scripts):
        for version, directory in redis_directories.items():
            if not directory.exists():
                options = ["-q", "--target", str(directory), f"redis=={version}.*"]
                subprocess.run([sys.executable, "-m", "pip", "install", *options], check=True)
    return {
        "PORTHOLD_BIN": str(TARGET_DIRECTORY / "release/porthold"),
        "PORTHOLD_SOURCE": str(ROOT),
        **os.environ,
        "PYTHONPATH": f"{DIRECTORY / 'support'}:{redis_directories[8]}",
        "PYTHONDONTWRITEBYTECODE": "1",
        "REDIS_PY_5_DIRECTORY": str(redis_directories[5]),
        "FAKETIME_LIBRARY": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "DRIVER_DIRECTORY": str(TARGET_DIRECTORY / "release"),
    }


def is_expected_result(status: int | None, output: str, failure_pattern: str | None) -> bool:
    """Returns whether a script passed or, given `failure_pattern`, failed in just that way.

    >>> [is_expected_result(status, "", None) for status in (0, 1, None)]
    [True, False, False]
    >>> [is_expected_result(status, "lost=2", "lost=[1-9]") for status in (0, 1, 2, None)]
    [False, True, False, False]
    >>> [is_expected_result(1, output, "lost=[1-9]") for output in ("lost=0", "lost=2 Traceback")]
    [False, False]
    """
    if failure_pattern is None:
        return status == 0
    return status == 1 and "Traceback" not in output and bool(re.search(failure_pattern, output))


def parse_core_count(source: str, core_budget: int) -> int:
    r"""Returns the cores that a script with `source` reserves, at most `core_budget`.

    >>> [parse_core_count(source, 32) for source in ("import os", "import os\n# cores: 8\n")]
    [2, 8]
    >>> parse_core_count("# cores: 8", 4)
    4
    """
    match = re.search(r"^# cores: (\d+)$", source, re.MULTILINE)
    return min(int(match[1]) if match else DEFAULT_CORE_COUNT, core_budget)


def run_within_budget(
    scripts: list[Path], core_budget: int, check_script: Callable[[Path], Result]
) -> dict[Path, Result]:
    """Starts each of `scripts` in order, as soon as its cores are free."""
    free_cores = threading.Semaphore(core_budget)

    def check_and_release(script: Path, core_count: int) -> Result:
        try:
            return check_script(script)
        finally:
            free_cores.release(core_count)

    futures = {}
    with ThreadPoolExecutor(core_budget) as pool:
        for script in scripts:
            core_count = parse_core_count(script.read_text(), core_budget)
            for _ in range(core_count):
                free_cores.acquire()
            futures[script] = pool.submit(check_and_release, script, core_count)
    return {script: future.result() for script, future in futures.items()}


def write_durations(results: dict[Path, Result]) -> None:
    lines = [f"{script.stem} = {result.duration_s:.0f}\n" for script, result in results.items()]
    DURATIONS_PATH.write_text(DURATIONS_HEADER + "".join(sorted(lines)))


def run_script(
    script: Path, options: list[str], environment: dict[str, str], failure_pattern: str | None
) -> Result:
    command = [*UNSHARE, SET_UP, "bash", sys.executable, str(script), *options]
    start = time.monotonic()
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as output_file:
        try:
            status = subprocess.call(
                command,
                env=environment | {"TMPDIR": directory},
                stdin=subprocess.DEVNULL,
                stdout=output_file,
                stderr=output_file,
                timeout=TIMEOUT_S,
            )
        except subprocess.TimeoutExpired:
            status = None
        output_file.seek(0)
        output = output_file.read().decode(errors="replace").strip()
    duration_s = time.monotonic() - start
    summary = f"{script.stem} ({duration_s:.0f} s)"
    if not is_expected_result(status, output, failure_pattern):
        print(f"FAILED {summary}: {status=}, {failure_pattern=}\n{output[-3000:]}", flush=True)
        return Result(False, duration_s)
    verdict = "ok" if failure_pattern is None else "expected failure"
    print(f"{verdict} {summary}:", output.rpartition("\n")[2][:200], flush=True)
    return Result(True, duration_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="names or paths; default: fixed/ and open/")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    core_count = len(os.sched_getaffinity(0))
    parser.add_argument("--cores", type=int, default=core_count, help="default: all")
    parser.add_argument("--record-durations", action="store_true", help="rewrite durations.toml")
    arguments = parser.parse_args()
    if arguments.record_durations and (arguments.names or arguments.control):
        parser.error("--record-durations needs a run of every script, with its trigger")
    patterns = tomllib.loads((DIRECTORY / "open/expected.toml").read_text())
    open_scripts = sorted(DIRECTORY.glob("open/*.py"))
    if names := {script.stem for script in open_scripts} ^ patterns.keys():
        sys.exit(f"open/ and open/expected.toml differ in {names=}")
    scripts = [find_script(name) for name in arguments.names]
    scripts = scripts or [*open_scripts, *sorted(DIRECTORY.glob("fixed/*.py"))]
    durations = tomllib.loads(DURATIONS_PATH.read_text())
    scripts.sort(key=lambda script: durations.get(script.stem, DEFAULT_DURATION_S), reverse=True)
    environment = prepare_environment(scripts)

    def check_script(script: Path) -> Result:
        if arguments.control:
            return run_script(script, ["--control"], environment, None)
        return run_script(script, [], environment, patterns.get(script.stem))

    results = run_within_budget(scripts, arguments.cores, check_script)
    if arguments.record_durations:
        write_durations(results)
    failure_count = sum(not result.is_expected for result in results.values())
    print(f"bugs: {len(results) - failure_count} passed, {failure_count} failed")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
