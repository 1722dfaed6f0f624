"""A supported SQLite from 3.39 to 3.47 opens no database, unless it was built without lookaside.

Debian's was, so run this with LD_LIBRARY_PATH=DIRECTORY/lib, after
`micromamba create -p DIRECTORY -c conda-forge libsqlite=3.45`. With --control, lookaside is off.
"""

import ctypes
import importlib
import sys

SQLITE_CONFIG_LOOKASIDE = 13

if "--control" in sys.argv:
    # This must precede the import of sqlite3, which initializes the library.
    assert ctypes.CDLL("libsqlite3.so.0").sqlite3_config(SQLITE_CONFIG_LOOKASIDE, 0, 0) == 0
sqlite3 = importlib.import_module("sqlite3")
sqlite_support = importlib.import_module("sqlite_support")


def main():
    version = sqlite3.sqlite_version_info
    options = sqlite3.connect(":memory:").execute("PRAGMA compile_options").fetchall()
    assert version < (3, 48) and ("OMIT_LOOKASIDE",) not in options, "set LD_LIBRARY_PATH"
    with sqlite_support.start_services() as nodes:
        try:
            sqlite_support.connect_database(nodes.file).execute("CREATE TABLE accounts (id)")
            message = None
        except sqlite3.OperationalError as error:
            message = str(error)[:120]
    print(f"expected: no error; actual: {version=} {message=}")
    return int(message is not None)


sqlite_support.run_main(main)
