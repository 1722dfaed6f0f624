#!/usr/bin/env python3
"""Runs bug scripts on real processes, each in its own namespaces. Needs root. See docs/internals/testing.md."""

import argparse
import glob
import os
import queue
import re
import shutil
import subprocess
import sys
import tempfile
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
# Scripts that share all cores, and those with a line "# cores: N". The groups never overlap in time.
GROUPS = ["shared", "exclusive"]
FRAMEWORKS = ["django==5.2.*", "gunicorn[gevent]==27.*", "sqlalchemy==2.*", "uvicorn==0.*"]
# A script's processes and shared memory end with its namespaces.
UNSHARE = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-c"]
SET_UP = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 3; "$@"; exit $?'


class Result(NamedTuple):
    is_expected: bool
    duration_s: float
    has_missed_trigger: bool = False


def find_script(name: str) -> Path:
    paths = [Path(name).resolve()] if name.endswith(".py") else list(DIRECTORY.glob(f"*/{name}.py"))
    if len(paths) != 1:
        sys.exit(f"name={name} matches {len(paths)} scripts")
    return paths[0]


def read_with_imports(script: Path) -> str:
    """Returns the source of `script`, and of the support modules that it needs."""
    paths = [script]
    for path in paths:
        for name in re.findall(r"^(?:from|import) (\w+)", path.read_text(), re.MULTILINE):
            module_path = DIRECTORY / "support" / f"{name}.py"
            if module_path.exists() and module_path not in paths:
                paths.append(module_path)
    return "".join(path.read_text() for path in paths)


def install_packages(directory: Path, *requirements: str) -> None:
    options = ["-q", "--target", str(directory), *requirements]
    subprocess.run([sys.executable, "-m", "pip", "install", *options], check=True)


def prepare_environment(scripts: list[Path]) -> dict[str, str]:
    if "PORTHOLD_BIN" not in os.environ:
        subprocess.run(["cargo", "build", "--release", "--workspace", "-q"], cwd=ROOT, check=True)
    redis_directories = {version: TARGET_DIRECTORY / f"redis-py-{version}" for version in (5, 8)}
    sources = "".join(map(read_with_imports, scripts))
    if re.search("safe_payment|import redis", sources):
        for version, directory in redis_directories.items():
            if not directory.exists():
                install_packages(directory, f"redis=={version}.*")
    wheel_directory = TARGET_DIRECTORY / "bug-packages"
    if "PYTHON_PACKAGES" in sources and "PYTHON_PACKAGES" not in os.environ:
        shutil.rmtree(wheel_directory, ignore_errors=True)
        install_packages(wheel_directory, str(ROOT / "python"), *FRAMEWORKS)
    return {
        "PORTHOLD_BIN": str(TARGET_DIRECTORY / "release/porthold"),
        "PORTHOLD_SOURCE": str(ROOT),
        "PYTHON_PACKAGES": str(wheel_directory),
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


def has_missed_trigger(script: Path, status: int | None, output: str) -> bool:
    """Returns whether the open `script` may miss its bug's trigger, and did."""
    if not re.search(r"^# trigger: depends on timing$", script.read_text(), re.MULTILINE):
        return False
    return status in (0, 2) or (status == 1 and has_failed_own_assertion(script.name, output))


def has_failed_own_assertion(file_name: str, output: str) -> bool:
    r"""Returns whether `output` has an `AssertionError` from `file_name`, and not from a fixture.

    >>> output = '  File "/a/bug.py", line 1\n  File "/a/cluster.py", line 2\nAssertionError: x'
    >>> [has_failed_own_assertion(name, output) for name in ("bug.py", "cluster.py")]
    [False, True]
    >>> has_failed_own_assertion("cluster.py", output.replace("Assertion", "Name"))
    False
    """
    file_names = re.findall(r'^  File ".*/(.+)", line', output, re.MULTILINE)
    return file_names[-1:] == [file_name] and "\nAssertionError" in output


def parse_exclusive_core_count(source: str) -> int:
    r"""Returns the number of cores that a script with `source` needs for itself.

    >>> [parse_exclusive_core_count(source) for source in ("import os", "import os\n# cores: 8\n")]
    [0, 8]
    """
    match = re.search(r"^# cores: (\d+)$", source, re.MULTILINE)
    return int(match[1]) if match else 0


def get_group(script: Path) -> str:
    return "exclusive" if parse_exclusive_core_count(script.read_text()) else "shared"


def run_within_budget(
    scripts: list[Path], cores: list[int], check_script: Callable[[Path, list[int]], Result]
) -> dict[Path, Result]:
    """Starts each of `scripts` in order, as soon as enough of `cores` are free.

    A script with exclusive cores is confined to those. Any other can run on all of `cores`.
    """
    free_cores: queue.SimpleQueue[int] = queue.SimpleQueue()

    def release_cores(reserved_cores: list[int]) -> None:
        for core in reserved_cores:
            free_cores.put(core)

    def check_and_release(script: Path, reserved_cores: list[int], is_exclusive: bool) -> Result:
        try:
            return check_script(script, reserved_cores if is_exclusive else cores)
        finally:
            release_cores(reserved_cores)

    release_cores(cores)
    futures = {}
    with ThreadPoolExecutor(len(cores)) as pool:
        for script in scripts:
            exclusive_count = parse_exclusive_core_count(script.read_text())
            core_count = min(exclusive_count or DEFAULT_CORE_COUNT, len(cores))
            reserved_cores = [free_cores.get() for _ in range(core_count)]
            futures[script] = pool.submit(
                check_and_release, script, reserved_cores, exclusive_count > 0
            )
    return {script: future.result() for script, future in futures.items()}


def write_durations(results: dict[Path, Result]) -> None:
    lines = [f"{script.stem} = {result.duration_s:.0f}\n" for script, result in results.items()]
    DURATIONS_PATH.write_text(DURATIONS_HEADER + "".join(sorted(lines)))


def run_script(
    script: Path,
    options: list[str],
    environment: dict[str, str],
    failure_pattern: str | None,
    cores: list[int],
) -> Result:
    affinity = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    command = [*affinity, *UNSHARE, SET_UP, "bash", sys.executable, str(script), *options]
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
    if failure_pattern is not None and has_missed_trigger(script, status, output):
        print(f"missed trigger {summary}:", output.rpartition("\n")[2][:200], flush=True)
        return Result(True, duration_s, has_missed_trigger=True)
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
    parser.add_argument("--cores", type=int, help="default: all")
    parser.add_argument("--group", choices=GROUPS, help="run only this group; default: each in turn")
    parser.add_argument("--record-durations", action="store_true", help="rewrite durations.toml")
    arguments = parser.parse_args()
    if arguments.record_durations and (arguments.names or arguments.control or arguments.group):
        parser.error("--record-durations needs a run of every script, with its trigger")
    patterns = tomllib.loads((DIRECTORY / "open/expected.toml").read_text())
    open_scripts = sorted(DIRECTORY.glob("open/*.py"))
    if names := {script.stem for script in open_scripts} ^ patterns.keys():
        sys.exit(f"open/ and open/expected.toml differ in {names=}")
    scripts = [find_script(name) for name in arguments.names]
    scripts = scripts or [*open_scripts, *sorted(DIRECTORY.glob("fixed/*.py"))]
    durations = tomllib.loads(DURATIONS_PATH.read_text())
    scripts.sort(key=lambda script: durations.get(script.stem, DEFAULT_DURATION_S), reverse=True)
    if arguments.group:
        scripts = [script for script in scripts if get_group(script) == arguments.group]
    environment = prepare_environment(scripts)

    def check_script(script: Path, cores: list[int]) -> Result:
        if arguments.control:
            return run_script(script, ["--control"], environment, None, cores)
        return run_script(script, [], environment, patterns.get(script.stem), cores)

    cores = sorted(os.sched_getaffinity(0))[: arguments.cores]
    results: dict[Path, Result] = {}
    for group in GROUPS:
        group_scripts = [script for script in scripts if get_group(script) == group]
        results |= run_within_budget(group_scripts, cores, check_script)
    if arguments.record_durations:
        write_durations(results)
    failure_count = sum(not result.is_expected for result in results.values())
    missed_count = sum(result.has_missed_trigger for result in results.values())
    passed_count = len(results) - failure_count - missed_count
    print(f"bugs: {passed_count} passed, {failure_count} failed, {missed_count} skipped")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
