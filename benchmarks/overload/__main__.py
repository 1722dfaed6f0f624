"""Measures goodput and recovery under overload, on one machine. See docs/reference/benchmarks.md.

Needs root, iproute2, cgroups and 4 idle cores. Exits 1 if a cell has a violation or misses a
target, and 3 if a cell could not be measured.
"""

import argparse
import signal
import subprocess
import sys
from dataclasses import replace
from fnmatch import fnmatch
from pathlib import Path

from cells import CELLS, Cell
from run import Runner, ViolationError
from table import format_details, format_result
from verdict import COLUMNS, measure_cell


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="benchmarks/overload", description=__doc__)
    add = parser.add_argument
    add("patterns", nargs="*", default=["*"], help=f"globs of {', '.join(CELLS)}")
    add("--binary", type=Path, default=Path("target/release/porthold"))
    add("--baseline", type=Path, help="a second binary, whose best rates count as ideals too")
    add("--no-ideals", action="store_true", help="skip the sweeps that measure the ideals")
    add("--runs", type=int, default=1, help="repeat each cell; its runs share their ideals")
    add("--rate-factor", type=float, default=1, help="multiply the request rates")
    add("--limit-factor", type=float, default=1, help="multiply the link, CPU and disk limits")
    add("--shards", type=int, help="replace each cell's shard count")
    add("--replicas", type=int, help="replace each cell's replica count")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="pass to `porthold bench`")
    add("--verbose", action="store_true", help="print each second's outcomes and the nodes' usage")
    add("--output-directory", type=Path, help="keep each run's report and logs")
    arguments = parser.parse_args()
    for pattern in arguments.patterns:
        if not any(fnmatch(name, pattern) for name in CELLS):
            parser.error(f"pattern={pattern!r} matches no cell")
    for binary in arguments.binary, arguments.baseline:
        if binary and not binary.is_file():
            parser.error(f"binary={str(binary)!r} is not a file")
    for key in "runs", "rate_factor", "limit_factor", "shards", "replicas":
        if (value := getattr(arguments, key)) is not None and value <= 0:
            parser.error(f"{key}={value} is not positive")
    return arguments


def adjust_cell(cell: Cell, arguments: argparse.Namespace) -> Cell:
    topology = replace(
        cell.topology,
        shard_count=arguments.shards or cell.topology.shard_count,
        replica_count=arguments.replicas or cell.topology.replica_count,
    )
    cell = replace(cell, topology=topology, rates=cell.rates.scale_by(arguments.rate_factor))
    return cell.scale_limits(arguments.limit_factor)


def main() -> int:
    arguments = parse_arguments()
    for signal_number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        signal.signal(signal_number, exit_on_signal)
    bench_options = [f"--set={setting}" for setting in arguments.set]
    runners = [
        Runner(binary.resolve(), bench_options, arguments.output_directory)
        for binary in (arguments.binary, arguments.baseline)
        if binary
    ]
    print("Goodput as a share of the offered load (and of the ideal)")
    print(f"{'cell':22}{''.join(f'{column:>15}' for column in COLUMNS)}{'recovery':>10}")
    sweep_runners, exit_codes = [] if arguments.no_ideals else runners, set()
    for name in (name for each in arguments.patterns for name in CELLS if fnmatch(name, each)):
        cell = adjust_cell(CELLS[name], arguments)
        try:
            rows = []
            for result in measure_cell(runners[0], sweep_runners, name, cell, arguments.runs):
                exit_code, row = format_result(cell, result)
                details = format_details(result.run) if arguments.verbose else []
                rows.append((exit_code, "\n".join([row, *details])))
        except ViolationError as error:
            rows = [(1, f"VIOLATION in {error}")]
        except (RuntimeError, OSError, subprocess.TimeoutExpired) as error:
            rows = [(3, f"ERROR: {error}")]
        for exit_code, row in rows:
            exit_codes.add(exit_code)
            print(f"{name:22}{row}", flush=True)
    return 1 if 1 in exit_codes else max(exit_codes)


def exit_on_signal(signal_number: int, _frame: object) -> None:
    # A repeated signal must not interrupt the cleanup.
    signal.signal(signal_number, signal.SIG_IGN)
    sys.exit(128 + signal_number)


if __name__ == "__main__":
    sys.exit(main())
