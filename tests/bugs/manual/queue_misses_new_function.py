"""A verified script keeps using a built-in function after the connection has replaced it.

--control: the function is replaced before the first call.
"""

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

SCRIPT = "INSERT INTO ledger VALUES (date('2030-01-05'))"


def main():
    with start_services() as nodes:
        connection = connect_database(nodes.file)
        connection.execute("CREATE TABLE ledger (booked_on)")
        for _ in range(0 if IS_CONTROL else 3):
            connection.execute("SELECT porthold_execute(?)", [SCRIPT]).fetchall()
        connection.execute("DELETE FROM ledger")
        connection.create_function("date", 1, lambda _: "2030-01-07")
        print(connection.execute("SELECT porthold_explain(?)", [SCRIPT]).fetchall())
        connection.executescript(f"BEGIN; {SCRIPT}; COMMIT")
        connection.execute("SELECT porthold_execute(?)", [SCRIPT]).fetchall()
        (expected,), (actual,) = connection.execute("SELECT booked_on FROM ledger ORDER BY rowid")
    print(f"expected: {expected}, as between BEGIN and COMMIT; actual: {actual}")
    return int(expected != actual)


run_main(main)
