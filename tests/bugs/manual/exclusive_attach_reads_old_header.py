"""With allow_attach=1, exclusive locking that begins inside a transaction freezes the file's header.

Reads of tables are refused. --control: the locking mode stays normal.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def read_value(connection, sql):
    try:
        return connection.execute(sql).fetchall()[0][0]
    except sqlite3.Error:
        return None


def main():
    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.executescript("CREATE TABLE ledger (amount); PRAGMA user_version=0")
        reader = sqlite3.connect(":memory:", uri=True, isolation_level=None)
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&allow_attach=1"
        reader.execute("ATTACH ? AS bank", [uri])
        mode = "NORMAL" if IS_CONTROL else "EXCLUSIVE"
        reader.executescript(f"BEGIN; SELECT * FROM ledger; PRAGMA locking_mode={mode}; COMMIT")
        primary.executescript("INSERT INTO ledger VALUES (1); PRAGMA user_version=1")
        row_count = read_value(reader, "SELECT count(*) FROM ledger")
        user_version = read_value(reader, "PRAGMA bank.user_version")
    assert row_count != 0, "a table was read at the old snapshot"
    print(f"expected: 1 or an error; actual: {row_count=} {user_version=}")
    return int(user_version == 0)


run_main(main)
