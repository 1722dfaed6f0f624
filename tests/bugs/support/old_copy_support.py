"""Runs a script about copies on the files that 0.4.0 leaves, which name no incarnation."""

import re
import runpy
from pathlib import Path

import cluster
import support

HEADER_BYTES = 32
# The key of LogManifest.incarnation, which is the last field and has 8 bytes.
INCARNATION_KEY = b"\x89\x02"

load_file = cluster.Cluster.load_file
mark_restored = support.mark_restored


def remove_restore_keys(nodes):
    path = Path(nodes.file)
    path.write_text(re.sub(r"(?m)^(incarnation|restore_\w+) = .*\n", "", path.read_text()))


def load_old_file(nodes):
    remove_restore_keys(nodes)
    load_file(nodes)


def mark_without_incarnation(nodes):
    mark_restored(nodes)
    remove_restore_keys(nodes)
    for name in nodes.logs:
        path = Path(nodes.directory, name, "data", "manifest")
        contents = path.read_bytes()
        assert contents[-10:-8] == INCARNATION_KEY, f"{contents[-10:]=}"
        body = contents[HEADER_BYTES + 4 : -10]
        checksum = support.compute_crc32c(body).to_bytes(4, "little")
        path.write_bytes(contents[:HEADER_BYTES] + checksum + body)


def run_with_old_files(name):
    """Runs the script `name` of tests/bugs/fixed."""
    cluster.Cluster.load_file = load_old_file
    support.mark_restored = mark_without_incarnation
    runpy.run_path(str(Path(__file__).parents[1] / "fixed" / f"{name}.py"), run_name="__main__")
