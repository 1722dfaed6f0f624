"""Tests that each protection follows SQLite's behavior, and not its version number.

Each test runs Python with its own build of SQLite, which is labelled 3.99.0.
"""

import os
import re
import subprocess
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import fixture

NEW_LABEL = [
    (r'(#define SQLITE_VERSION +)"[0-9.]+"', r'\1"3.99.0"'),
    (r"(#define SQLITE_VERSION_NUMBER +)[0-9]+", r"\g<1>3099000"),
]
# The substitutions of each build, beside its label.
BUILDS = {
    "unchanged": [],
    "collation_layout": [(r"\nstruct CollSeq \{", r"\g<0> void *padding;")],
    "module_layout": [(r"\nstruct Module \{", r"\g<0> void *padding;")],
    "rtree_blob": [(r"static int rtreeSavepoint\(.*\)\{", r"\g<0> return SQLITE_OK;")],
}
PREAMBLE = """
import contextlib, sqlite3, sys
assert sqlite3.sqlite_version == "3.99.0", sqlite3.sqlite_version
fixture.load_extension()
connect = lambda: sqlite3.connect(sys.argv[1], uri=True, isolation_level=None)
"""
HEADER_SCRIPT = """
writer, reader = connect(), connect()
writer.execute("CREATE TABLE accounts AS SELECT 100 AS balance")
reader.execute("CREATE VIRTUAL TABLE temp.places USING rtree(id, low, high)")
reader.executescript("BEGIN; SELECT * FROM accounts")
reader.set_trace_callback(len)
with contextlib.suppress(sqlite3.IntegrityError):
    reader.execute("INSERT OR ROLLBACK INTO places VALUES (1, 1, 2), (1, 1, 2)")
writer.execute("PRAGMA user_version=1")
print(fixture.query_value(reader, "PRAGMA user_version"))
"""
# The collation differs from NOCASE only in one letter.
COLLATION_SCRIPT = """
def compare_names(*names):
    left, right = (name.replace("ü", "ue").encode().lower() for name in names)
    return (left > right) - (left < right)

connection = connect()
connection.executescript("DROP TABLE IF EXISTS users; CREATE TABLE users AS SELECT 'Müller' AS name, 0 AS count")
script = "UPDATE users SET count = count + 1 WHERE name = 'mueller' COLLATE NOCASE"
print(fixture.query_value(connection, "SELECT porthold_explain(?)", script))
connection.create_collation("NOCASE", compare_names)
fixture.query_value(connection, "SELECT porthold_execute(?)", script)
print(fixture.query_value(connection, "SELECT count FROM users"))
connection.close()
"""


def build_sqlite(source, substitutions, library_path):
    for pattern, replacement in NEW_LABEL + substitutions:
        source, match_count = re.subn(pattern, replacement, source)
        assert match_count > 0, f"{pattern=} is not in the source"
    options = ["-shared", "-fPIC", "-DSQLITE_ENABLE_RTREE", "-DSQLITE_ENABLE_GEOPOLY"]
    subprocess.run(["cc", *options, "-o", library_path, "-xc", "-"], input=source, text=True, check=True)


class VersionTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        source = (fixture.find_sqlite_source() / "sqlite3.c").read_text()
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda name: build_sqlite(source, BUILDS[name], cls.directory / name), BUILDS))
        options = ["--dir", cls.directory / "cluster"]
        fixture.run_porthold("up", *options, "--replicas", "0", "--no-primary", "--detach")
        cls.addClassCleanup(fixture.run_porthold, "down", *options)

    def run_script(self, build_name, script):
        uri = f"file:bank?vfs=porthold&dir={self.directory}/cluster&role=primary&takeover=1"
        library_directory = Path(tempfile.mkdtemp(dir=self.directory))
        (library_directory / "libsqlite3.so.0").symlink_to(self.directory / build_name)
        with mock.patch.dict(os.environ, LD_LIBRARY_PATH=str(library_directory)):
            result = fixture.run_python(PREAMBLE + script, uri, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        return result.stdout.strip()

    def test_rollback_under_an_r_tree_keeps_no_snapshot(self):
        self.assertEqual(self.run_script("unchanged", HEADER_SCRIPT), "1")

    def test_script_uses_a_replaced_collation(self):
        self.assertEqual(self.run_script("unchanged", COLLATION_SCRIPT), "group commit\n1")

    def test_script_has_its_own_commit_if_collations_cannot_be_read(self):
        output = self.run_script("collation_layout", COLLATION_SCRIPT)
        self.assertRegex(output, "^own commit: this SQLite does not show .*\n1$")

    def test_open_is_refused_if_modules_cannot_be_read(self):
        self.assertIn("unknown layout", self.run_script("module_layout", "connect()"))

    def test_open_is_refused_if_an_r_tree_keeps_its_blob(self):
        self.assertIn("keeps a blob open", self.run_script("rtree_blob", "connect()"))
