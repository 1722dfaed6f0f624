#!/usr/bin/env python3
"""Runs bug scripts on real processes, each in its own namespaces. Needs root. See docs/testing.md."""

import argparse
import glob
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tomllib

DIRECTORY = Path(__file__).resolve().parent
ROOT = DIRECTORY.parents[1]
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
TIMEOUT_S = 600
# A script's processes and shared memory end with its namespaces.
UNSHARE = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-c"]
SET_UP = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; "$@"; exit $?'


def find_script(name: str) -> Path:
    paths = [Path(name).resolve()] if name.endswith(".py") else list(DIRECTORY.glob(f"*/{name}.py"))
    if len(paths) != 1:
        sys.exit(f"name={name} matches {len(paths)} scripts")
    return paths[0]


def prepare_environment(scripts: list[Path]) -> dict[str, str]:
    if "PORTHOLD_BIN" not in os.environ:
        subprocess.run(["cargo", "build", "--release", "--workspace", "-q"], cwd=ROOT, check=True)
    redis_directories = {version: TARGET_DIRECTORY / f"redis-py-{version}" for version in (5, 8)}
    if any("safe_payment" in script.read_text() for script in scripts):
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
        "CARGO_NET_OFFLINE": "true",
        "CARGO_TARGET_DIR": str(TARGET_DIRECTORY / "bug-drivers"),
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


def run_script(
    script: Path, options: list[str], environment: dict[str, str], failure_pattern: str | None
) -> bool:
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
    summary = f"{script.stem} ({time.monotonic() - start:.0f} s)"
    if not is_expected_result(status, output, failure_pattern):
        print(f"FAILED {summary}: {status=}, {failure_pattern=}\n{output[-3000:]}", flush=True)
        return False
    verdict = "ok" if failure_pattern is None else "expected failure"
    print(f"{verdict} {summary}:", output.rpartition("\n")[2][:200], flush=True)
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="names or paths; default: fixed/ and open/")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 6))
    arguments = parser.parse_args()
    patterns = tomllib.loads((DIRECTORY / "open/expected.toml").read_text())
    open_scripts = sorted(DIRECTORY.glob("open/*.py"))
    if names := {script.stem for script in open_scripts} ^ patterns.keys():
        sys.exit(f"open/ and open/expected.toml differ in {names=}")
    scripts = [find_script(name) for name in arguments.names]
    scripts = scripts or [*open_scripts, *sorted(DIRECTORY.glob("fixed/*.py"))]
    environment = prepare_environment(scripts)

    def check_script(script: Path) -> bool:
        if arguments.control:
            return run_script(script, ["--control"], environment, None)
        return run_script(script, [], environment, patterns.get(script.stem))

    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(check_script, scripts))
    print(f"bugs: {results.count(True)} passed, {results.count(False)} failed")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
