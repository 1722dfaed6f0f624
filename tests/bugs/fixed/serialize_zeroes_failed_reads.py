"""sqlite3_serialize succeeds with zeros in place of each page whose fetch timed out.

--control: the page nodes are not paused.
"""

import signal
import sqlite3
import threading

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

PAGE_SIZE = 4096


def main():
    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.executescript("""
            CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance);
            WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 100000)
            INSERT INTO accounts SELECT id, 100 FROM ids""")
        expected = primary.serialize()
        primary.close()
        replica = connect_database(nodes.file, "role=replica&timeout_ms=1000")
        replica.execute("SELECT count(*) FROM sqlite_schema").fetchall()
        if not IS_CONTROL:
            for name in nodes.pages:
                nodes.signal_node(name, signal.SIGSTOP)
                threading.Timer(3, nodes.signal_node, [name, signal.SIGCONT]).start()
        try:
            actual = replica.serialize()
            replica.execute("SELECT count(*) FROM sqlite_schema").fetchall()
        except sqlite3.Error as error:
            print(f"expected: the right image or an error; actual: {error}")
            return 0
    offsets = range(0, len(expected), PAGE_SIZE)
    zeroed = [
        offset // PAGE_SIZE + 1
        for offset in offsets
        if not any(actual[offset : offset + PAGE_SIZE])
    ]
    print(
        f"expected: the right image or an error; actual: no error, is_equal={actual == expected}, zeroed pages={zeroed}"
    )
    return int(actual != expected)


run_main(main)
