"""Inside a transaction, sqlite3_serialize of SQLite before 3.55 returns zeros for an unreadable page.

--control: the page nodes are not paused.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, pause_nodes, run_main, start_services


def main():
    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.execute("CREATE TABLE ledger AS SELECT randomblob(20000) AS data")
        expected = primary.serialize()
        primary.close()
        replica = connect_database(nodes.file, "role=replica&timeout_ms=3000")
        replica.executescript("BEGIN; SELECT count(*) FROM sqlite_schema")
        with pause_nodes(nodes, [] if IS_CONTROL else nodes.pages):
            try:
                is_equal = replica.serialize() == expected
            except sqlite3.Error as error:
                print(f"expected: the right image or an error; actual: {error}")
                return 0
    print(f"expected: the right image or an error; actual: {is_equal=}")
    return int(not is_equal)


run_main(main)
