"""As a transaction's first statement, porthold_token() is not the LSN of its snapshot.

With --control, the transaction reads a table first.
"""

from sqlite_support import IS_CONTROL, connect_database, run_main, start_services

QUERY = "SELECT balance FROM accounts"


def main():
    with start_services() as nodes:
        writer = connect_database(nodes.file)
        writer.executescript("CREATE TABLE accounts (balance); INSERT INTO accounts VALUES (1)")
        reader = connect_database(nodes.file, "role=replica")
        reader.execute("BEGIN")
        if IS_CONTROL:
            reader.execute(QUERY).fetchall()
        [(token,)] = reader.execute("SELECT porthold_token()").fetchall()
        writer.execute("UPDATE accounts SET balance = 2")
        [(balance,)] = reader.execute(QUERY).fetchall()
        [(token_balance,)] = connect_database(nodes.file, f"lsn={token}").execute(QUERY).fetchall()
    print(f"expected: equal balances; actual: {balance=} {token_balance=}")
    return int(balance != token_balance)


run_main(main)
