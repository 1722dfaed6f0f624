"""Two forked workers both become the primary of one epoch, and one's acknowledged commit is lost.

Each round is a race: both workers must read the log's status before either's claim commits.
With --control, the parent opens no compute before the fork.
"""

import subprocess
import tempfile

from clients_support import build_driver
from sqlite_support import IS_CONTROL, run_main, start_services

ROUND_COUNT = 15


def run_program(*arguments):
    return subprocess.run(arguments, check=True, capture_output=True, text=True).stdout


def main():
    mode = "no-open-in-parent" if IS_CONTROL else "open-in-parent"
    with tempfile.TemporaryDirectory() as directory:
        program = build_driver(directory, "prefork_host", ["porthold-embed"])
        with start_services() as nodes:
            for page in map(str, range(ROUND_COUNT)):
                results = run_program(program, nodes.file, page, mode).splitlines()
                success_count = sum(result.startswith("Ok") for result in results)
                assert len(results) == 2 and success_count > 0, f"{results=}"
                balance = int(run_program(program, nodes.file, page, "read"))
                if balance < success_count:
                    break
    print(f"expected: a deposit of 1 for each Ok; actual: {results=} {balance=}")
    return int(balance < success_count)


run_main(main)
