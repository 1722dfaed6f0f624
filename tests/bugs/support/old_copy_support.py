"""Runs a script about copies on one that 0.4.0 has marked, after the upgrade step of its cluster."""

import re
import runpy
from pathlib import Path

import support

HEADER_BYTES = 32
# The key of LogManifest.incarnation, which is the last field and has 8 bytes.
INCARNATION_KEY = b"\x89\x02"

mark_restored = support.mark_restored


def remove_disk_incarnation(nodes, name):
    path = Path(nodes.directory, name, "data", "manifest")
    contents = path.read_bytes()
    assert contents[-10:-8] == INCARNATION_KEY, f"{contents[-10:]=}"
    body = contents[HEADER_BYTES + 4 : -10]
    checksum = support.compute_crc32c(body).to_bytes(4, "little")
    path.write_bytes(contents[:HEADER_BYTES] + checksum + body)


def mark_and_convert(nodes):
    """Leaves the files of a restore by 0.4.0, checks that no node starts with them, and converts them."""
    mark_restored(nodes)
    path = Path(nodes.file)
    path.write_text(re.sub(r"(?m)^(incarnation|restore_\w+) = .*\n", "", path.read_text()))
    for name in nodes.logs:
        remove_disk_incarnation(nodes, name)
    for name in nodes.nodes:
        status, output = nodes.run_command("node", name)
        assert status == 2 and "has no incarnation" in output, f"{name=} {status=} {output=}"
    mark_restored(nodes)


def run_with_old_files(name):
    """Runs the script `name` of tests/bugs/fixed."""
    support.mark_restored = mark_and_convert
    runpy.run_path(str(Path(__file__).parents[1] / "fixed" / f"{name}.py"), run_name="__main__")
