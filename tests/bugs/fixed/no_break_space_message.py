#!/usr/bin/env python3
"""Typed cluster files: a value must be read as meant, or be refused with a message that names the cause."""

import re
import subprocess
import tempfile
from pathlib import Path

from cluster import BINARY
from support import exit_with_result

failures = []
with tempfile.TemporaryDirectory() as directory:
    path = Path(directory, "cluster.toml")

    def run_command(*arguments):
        return subprocess.run([BINARY, *arguments], capture_output=True, text=True)

    run_command("init", "--cluster", path, "--retention", "5M")
    if path.exists() and "months" in path.read_text():
        failures.append("retention=5M is accepted as 5 months with no warning")
    path.unlink(missing_ok=True)
    run_command("init", "--cluster", path, "--secure")
    path.write_text(path.read_text().replace("database = ", "database =\u00a0"), encoding="utf-8")
    result = run_command("credentials", "--cluster", path)
    if result.returncode and not re.search(
        r"no-break|non-breaking|00a0|\{a0\}", result.stderr, re.IGNORECASE
    ):
        failures.append(
            f"a no-break space after `=` gives: {result.stderr.split('cluster.toml')[-1].strip()}"
        )
exit_with_result(
    not failures, "; ".join(failures) or "both files are read as meant or refused with their cause"
)
