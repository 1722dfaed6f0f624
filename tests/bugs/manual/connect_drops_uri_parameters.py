"""Database::connect ignores the lsn and consistency parameters of the URI given to Database::open.

With --control, the program opens its connection with that URI instead.
"""

import subprocess
import tempfile

from clients_support import build_driver
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services
from support import execute_in_process


def main():
    with tempfile.TemporaryDirectory() as directory:
        program = build_driver(directory, "database_handle_host", ["porthold-sqlite"])
        with start_services() as nodes:

            def start_reader(parameters):
                uri = f"file:bank?vfs=porthold&cluster={nodes.file}&{parameters}"
                arguments = [program, uri, "open" if IS_CONTROL else "connect"]
                pipe = subprocess.PIPE
                return subprocess.Popen(arguments, stdin=pipe, stdout=pipe, text=True)

            writer = connect_database(nodes.file)
            writer.executescript("CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (1)")
            [(token,)] = writer.execute("SELECT porthold_token()").fetchall()
            writer.execute("UPDATE accounts SET balance = 2")
            past_balance = execute_in_process(start_reader(f"lsn={token}"), "")
            reader = start_reader("consistency=latest")
            assert [execute_in_process(reader, "") for _ in range(2)] == ["2", "2"]
            writer.execute("UPDATE accounts SET balance = 3")
            latest_balance = execute_in_process(reader, "")
            assert past_balance and latest_balance, "a reader has exited"
    print(f"expected: 1, and 3 or an error; actual: {past_balance=} {latest_balance=}")
    return int(past_balance != "1" or latest_balance == "2")


run_main(main)
