"""`porthold credentials` must sync the parent of each directory that it creates."""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

from cluster import BINARY

with tempfile.TemporaryDirectory() as directory:
    root = Path(directory).resolve()
    subprocess.run([BINARY, "init", "--secure"], cwd=root, check=True)
    options = ["-f", "-y", "-e", "trace=fsync", "-o", "trace"]
    subprocess.run(["strace", *options, BINARY, "credentials"], cwd=root, check=True)
    synced = set(re.findall(r"fsync\(\d+<([^>]+)>", (root / "trace").read_text()))
    assert str(root / "credentials") in synced, f"{synced=}"
is_parent_synced = str(root) in synced
print(f"expected: is_parent_synced=True; actual: {is_parent_synced=}")
sys.exit(not is_parent_synced)
