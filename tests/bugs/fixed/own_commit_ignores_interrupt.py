"""A porthold_execute script with a commit of its own ignores an interrupt while it waits for the write lock.

--control: the script shares a commit.
"""

# cores: 4
import sqlite3
import threading
import time

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services


def main():
    with start_services() as nodes:
        holder, caller = connect_database(nodes.file), connect_database(nodes.file)
        holder.execute("CREATE TABLE ledger (amount)")
        caller.create_function("compute_fee", 1, lambda amount: amount // 100)
        script = f"INSERT INTO ledger VALUES ({'abs' if IS_CONTROL else 'compute_fee'}(500))"
        print(caller.execute("SELECT porthold_explain(?)", [script]).fetchall())
        holder.execute("BEGIN IMMEDIATE")
        interrupted_at = time.monotonic() + 0.5
        threading.Timer(0.5, caller.interrupt).start()
        try:
            result = caller.execute("SELECT porthold_execute(?)", [script]).fetchall()
        except sqlite3.Error as error:
            result = f"{error.sqlite_errorname} {error}"
        seconds = time.monotonic() - interrupted_at
    print(
        f"expected: SQLITE_INTERRUPT within 20 ms of the interrupt; actual: after {seconds:.2f} s, {result}"
    )
    return int(seconds > 2 or "SQLITE_INTERRUPT" not in result)


run_main(main)
