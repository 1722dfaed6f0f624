"""porthold_last_error() must return the reason for a refusal behind an attached file's incremental_vacuum.

With --control, the pragma's cursor is closed before that call.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file)
        connection.executescript("""
            ATTACH '' AS local;
            PRAGMA local.auto_vacuum=INCREMENTAL;
            CREATE TABLE local.filler AS SELECT zeroblob(1000000);
            DROP TABLE filler""")
        cursor = connection.execute("PRAGMA local.incremental_vacuum")
        code = None
        try:
            connection.execute("CREATE TABLE payments (amount)")
        except sqlite3.OperationalError as error:
            code = error.sqlite_errorname
        assert code == "SQLITE_PERM", f"{code=}"
        if IS_CONTROL:
            cursor.close()
        try:
            (reason,) = connection.execute("SELECT porthold_last_error()").fetchone()
        except sqlite3.OperationalError as error:
            reason = error.sqlite_errorname
    print(f"expected: a reason that names the unfinished statement; actual: {reason}")
    return int("unfinished" not in reason)


run_main(main)
