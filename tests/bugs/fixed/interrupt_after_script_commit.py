"""An interrupt between the return of porthold_execute and the end of its statement hides the commit.

--control: no interrupt.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file)
        connection.execute("CREATE TABLE ledger (amount)")
        # The function only fixes the time at which another thread's interrupt arrives.
        connection.create_function("receive", 1, lambda _: IS_CONTROL or connection.interrupt())
        sql, error_name = "SELECT receive(porthold_execute('INSERT INTO ledger VALUES (1)'))", None
        try:
            connection.execute(sql).fetchall()
        except sqlite3.Error as error:
            error_name = error.sqlite_errorname
        (row_count,) = connect_database(nodes.file).execute("SELECT count(*) FROM ledger").fetchone()
    print(f"expected: no commit after SQLITE_INTERRUPT; actual: {error_name} {row_count=}")
    return int(error_name == "SQLITE_INTERRUPT" and row_count == 1)


run_main(main)
