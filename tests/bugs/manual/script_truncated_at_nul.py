"""porthold_execute commits the part of a script before a NUL character, and reports success.

--control: the script has no NUL.
"""

import sqlite3

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    reference = "invoice 17" + ("" if IS_CONTROL else "\0")
    script = f"""UPDATE accounts SET balance = balance - 30 WHERE id = 1; -- {reference}
                 UPDATE accounts SET balance = balance + 30 WHERE id = 2"""
    with start_services() as nodes:
        connection = connect_database(nodes.file)
        connection.executescript(
            "CREATE TABLE accounts (id, balance); INSERT INTO accounts VALUES (1, 100), (2, 100)"
        )
        try:
            result = connection.execute("SELECT porthold_execute(?)", [script]).fetchall()
        except sqlite3.Error as error:
            result = error
        total = connection.execute("SELECT sum(balance) FROM accounts").fetchone()[0]
    print(
        f"expected: all or none of the script commits, sum=200; actual: result={result}, sum={total}"
    )
    return int(total != 200)


run_main(main)
