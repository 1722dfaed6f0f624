"""A refused transaction commits in its main database, a WAL file, if it began with BEGIN EXCLUSIVE.

Its only write to the attached database is to a full-text index that changes no page before COMMIT.
With --control, it begins with BEGIN IMMEDIATE.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        primary = connect_database(nodes.file)
        primary.execute("CREATE VIRTUAL TABLE notes USING fts5(text, content='', columnsize=0)")
        local = sqlite3.connect(f"{nodes.directory}/local.db", uri=True, isolation_level=None)
        local.executescript(
            "PRAGMA journal_mode=WAL; CREATE TABLE outbox (text); INSERT INTO outbox VALUES ('paid')"
        )
        uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&allow_attach=1"
        local.execute("ATTACH ? AS bank", [uri])
        local.executescript(
            f"""BEGIN {"IMMEDIATE" if IS_CONTROL else "EXCLUSIVE"};
            DELETE FROM outbox; INSERT INTO notes (rowid, text) VALUES (1, 'paid')"""
        )
        try:
            local.execute("COMMIT")
        except sqlite3.OperationalError as error:
            assert error.sqlite_errorname == "SQLITE_PERM", f"{error=}"
        else:
            raise AssertionError("the transaction was not refused")
        local.rollback()
        (note_count,) = primary.execute("SELECT count(*) FROM notes('paid')").fetchone()
        (outbox_count,) = local.execute("SELECT count(*) FROM outbox").fetchone()
    print(f"expected: note_count=0 outbox_count=1; actual: {note_count=} {outbox_count=}")
    return int((note_count, outbox_count) != (0, 1))


run_main(main)
