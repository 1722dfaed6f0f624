"""A queued script skips its caller's hooks, and misses a collation that is close to NOCASE.

The library reads both from the host's SQLite, which is not the one that the Rust tests link.
--control: the script has a savepoint, and so a commit of its own.
"""

import _sqlite3
import ctypes

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

PREFIX = "SAVEPOINT first;" * IS_CONTROL


def compare_names(*names):
    left, right = (name.replace("ü", "ue").encode().lower() for name in names)
    return (left > right) - (left < right)


def count_hook_calls(nodes, function_name):
    host, handle = ctypes.CDLL(getattr(_sqlite3, "__file__", None)), ctypes.c_void_p()
    uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary"
    read_write_uri_flags, calls = 0x42, []
    assert host.sqlite3_open_v2(uri.encode(), ctypes.byref(handle), read_write_uri_flags, None) == 0
    hook = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)(lambda _: calls.append(1) or 0)
    getattr(host, function_name)(handle, hook, None)
    sql = f"SELECT porthold_execute('{PREFIX} UPDATE users SET count = count + 1')"
    assert host.sqlite3_exec(handle, sql.encode(), None, None, None) == 0
    host.sqlite3_close(handle)
    return len(calls)


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file)
        connection.execute("CREATE TABLE users AS SELECT 'Müller' AS name, 0 AS count")
        script = "UPDATE users SET count = count + 1 WHERE name = 'mueller' COLLATE NOCASE"
        plan = connection.execute("SELECT porthold_explain(?)", [script]).fetchall()
        assert plan == [("group commit",)], plan
        connection.create_collation("NOCASE", compare_names)
        connection.execute("SELECT porthold_execute(?)", [PREFIX + script]).fetchall()
        (update_count,) = connection.execute("SELECT count FROM users").fetchone()
        hook_counts = [count_hook_calls(nodes, f"sqlite3_{it}_hook") for it in ("commit", "preupdate")]
    print(f"expected: 1 update and 1 call of each hook; actual: {update_count=} {hook_counts=}")
    return int((update_count, hook_counts) != (1, [1, 1]))


run_main(main)
