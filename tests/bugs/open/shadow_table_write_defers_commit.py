"""Behind an unfinished RETURNING, an SQL function's write to a shadow table succeeds uncommitted.

The write has the form of a full-text index's flush. With --control, its table's name has no quotes.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        reader = connect_database(nodes.file)
        reader.execute("CREATE VIRTUAL TABLE notes USING fts5(text)")
        writer = connect_database(nodes.file, "role=primary&autocommit_returning=1")
        table = "notes_config" if IS_CONTROL else "'main'.'notes_config'"

        def write_setting():
            try:
                writer.execute(f"REPLACE INTO {table} VALUES ('automerge', 8)")
            except sqlite3.OperationalError as error:
                assert error.sqlite_errorname == "SQLITE_PERM", f"{error=}"
                return 0
            return 1

        writer.create_function("write_setting", 0, write_setting)
        cursor = writer.execute("INSERT INTO notes VALUES ('paid') RETURNING 1")
        (success_count,) = writer.execute("SELECT write_setting()").fetchone()
        query = "SELECT count(*) FROM notes_config WHERE k = 'automerge'"
        (committed_count,) = reader.execute(query).fetchone()
        cursor.close()
    print(f"expected: equal counts; actual: {success_count=} {committed_count=}")
    return int(success_count != committed_count)


run_main(main)
