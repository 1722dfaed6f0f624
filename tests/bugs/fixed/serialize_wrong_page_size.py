"""sqlite3_serialize as a connection's first call returns a corrupt image unless the page size is 4096.

--control: the connection runs a query first.
"""

import _sqlite3
import ctypes
import os
import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

OPEN_READWRITE_URI = 0x42


def serialize_database(uri):
    """Uses the C API, because Python's serialize() makes a second call, which hides the bug."""
    host, handle, size = (
        ctypes.CDLL(getattr(_sqlite3, "__file__", None)),
        ctypes.c_void_p(),
        ctypes.c_int64(),
    )
    host.sqlite3_serialize.restype = ctypes.c_void_p
    assert host.sqlite3_open_v2(uri.encode(), ctypes.byref(handle), OPEN_READWRITE_URI, None) == 0
    if IS_CONTROL:
        assert host.sqlite3_exec(handle, b"SELECT count(*) FROM accounts", None, None, None) == 0
    return ctypes.string_at(
        host.sqlite3_serialize(handle, b"main", ctypes.byref(size), 0), size.value
    )


def main():
    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.executescript("""
            PRAGMA page_size=8192;
            CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance);
            WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 10000)
            INSERT INTO accounts SELECT id, 100 FROM ids""")
        path = os.path.join(nodes.directory, "export.db")
        primary.execute("SELECT porthold_export(?)", [path]).fetchall()
        expected = serialize_database(path)
        assert expected == open(path, "rb").read()
        actual = serialize_database(f"file:bank?vfs=porthold&cluster={nodes.file}")
    copy = sqlite3.connect(":memory:")
    try:
        copy.deserialize(actual)
        total = copy.execute("SELECT sum(balance) FROM accounts").fetchone()[0]
    except sqlite3.Error as error:
        total = repr(str(error))
    print(f"expected: {len(expected)} bytes, sum=1000000; actual: {len(actual)} bytes, sum={total}")
    return int(actual != expected)


run_main(main)
