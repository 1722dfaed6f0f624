"""A write that is stepped again after a rollback must not change the pages that other connections read.

One is between two rows, and one got SQLITE_BUSY from an attached file, after which SQLite 3.40 resumes it.
Both stay unfinished only with autocommit_returning=1, and by default they start anew.
With --control, there is no rollback.
"""

import _sqlite3
import ctypes
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

OPEN_READWRITE_URI = 0x42


def run_writes(option, vacuum_code):
    first_codes = {
        b"PRAGMA incremental_vacuum(2)": vacuum_code,
        b"INSERT INTO payments SELECT amount FROM requests": sqlite3.SQLITE_BUSY,
    }
    results = []
    with start_services() as nodes:
        connect_database(nodes.file).executescript("""
            PRAGMA auto_vacuum=INCREMENTAL;
            CREATE TABLE payments (amount);
            CREATE TABLE filler AS SELECT zeroblob(100000);
            DELETE FROM filler""")
        local = sqlite3.connect(f"{nodes.directory}/local.db", isolation_level=None)
        local.execute("CREATE TABLE requests AS SELECT 30 AS amount")
        host = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
        handle = ctypes.c_void_p()
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary{option}".encode()
        assert host.sqlite3_open_v2(uri, ctypes.byref(handle), OPEN_READWRITE_URI, None) == 0
        setup = f"ATTACH '{nodes.directory}/local.db' AS local; SELECT * FROM payments".encode()
        assert host.sqlite3_exec(handle, setup, None, None, None) == 0
        for sql, first_code in first_codes.items():
            statement = ctypes.c_void_p()
            assert host.sqlite3_prepare_v2(handle, sql, -1, ctypes.byref(statement), None) == 0
            local.execute("BEGIN EXCLUSIVE")
            assert host.sqlite3_step(statement) == first_code
            local.execute("ROLLBACK")
            if not IS_CONTROL:
                assert host.sqlite3_exec(handle, b"BEGIN; ROLLBACK", None, None, None) == 0
            reader = connect_database(nodes.file)
            (old_token,) = reader.execute("SELECT porthold_token()").fetchone()
            old_image = reader.serialize()
            while (code := host.sqlite3_step(statement)) == sqlite3.SQLITE_ROW:
                pass
            host.sqlite3_finalize(statement)
            reader = connect_database(nodes.file)
            has_committed = reader.execute("SELECT porthold_token()").fetchone() != (old_token,)
            results.append((code == sqlite3.SQLITE_DONE, has_committed, reader.serialize() != old_image))
        assert host.sqlite3_close(handle) == 0
    return results


def main():
    results = run_writes("&autocommit_returning=1", sqlite3.SQLITE_ROW)
    results += run_writes("", sqlite3.SQLITE_DONE)
    print(f"expected: success, commit and change go together; actual: {results=}")
    return int(any(len(set(result)) > 1 for result in results))


run_main(main)
