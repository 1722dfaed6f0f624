"""The printed results."""

from collections.abc import Iterator

from cells import Cell, Rates
from run import Run
from verdict import MIN_GOODPUT, Result


def format_result(cell: Cell, result: Result) -> tuple[int, str]:
    """Returns the cell's exit code and its columns of the table."""
    row, lacks_ideal = "", False
    for goodput, offered, ideal in zip(result.goodputs, result.offered, result.ideals, strict=True):
        row += f"{goodput / offered:8.0%} " + (f"({goodput / ideal:4.0%})" if ideal else " " * 6)
        lacks_ideal |= ideal is None and goodput < MIN_GOODPUT * offered
    if not result.is_valid:
        exit_code, verdict = 3, "INVALID: requests were sent late, or failed before the fault"
    elif result.missed_targets:
        exit_code, verdict = 1, f"FAIL: {', '.join(result.missed_targets)}"
    elif lacks_ideal and cell.grace_seconds is None:
        exit_code, verdict = 3, "no ideal"
    else:
        exit_code, verdict = 0, "ok"
    return exit_code, f"{row}{result.recovery_seconds:8} s  {verdict}"


def format_details(run: Run) -> Iterator[str]:
    """Yields each second's outcomes, and each node's usage before and during the faults."""
    for row in run.report["timeline"]:
        line = f"{row['second']:4} s  age {row['snapshot_age_p99_ms']:5.0f} ms"
        for label, tally in zip(Rates._fields, run.get_tallies(row["second"]), strict=True):
            if tally:
                failures = [f"{kind}={each['count']}" for kind, each in tally["failures"].items()]
                line += (
                    f" | {label} {tally['verified']:5} in {tally['successes']['p50_ms']:3.0f} ms"
                )
                line += f" {' '.join(failures):16}"
        yield line.rstrip()
    for name, during in run.usage_during.items():
        units = "cores", "MB/s in", "MB/s out", "MB/s from disk"
        values = zip(units, run.usage_before[name], during, strict=True)
        yield f"  {name:11}" + "".join(
            f"{old:7.2f} ->{new:6.2f} {unit}" for unit, old, new in values
        )
