"""Runs a two-step query on each replica in turn, and never sees time go backwards.

usage: python dashboard_session.py TOKEN DIRECTORY_PAGE HOST:PORT [HOST:PORT ...]

The directory page starts with two i64 values: the pages of two accounts.
"""

import json
import sys

import redis


class Session:
    """Holds the highest LSN that one user has seen. A web application keeps it in a cookie."""

    def __init__(self, token):
        self.token = token

    def read_balances(self, client, directory):
        # MIN waits only if this replica is behind the token, and it fixes the query's LSN.
        lsn, *entries = client.execute_command(
            "PAGE.READ", "MIN", self.token, "FORMAT", "I64", directory, 0, 8, directory, 8, 8
        )
        self.token = max(self.token, lsn)
        # Later steps use AT, so a payment is in both balances or in neither.
        slices = [field for _page_lsn, page in entries for field in (page, 0, 8)]
        _, *accounts = client.execute_command("PAGE.READ", "AT", lsn, "FORMAT", "I64", *slices)
        return [int(balance) for _page_lsn, balance in accounts]


if __name__ == "__main__":
    session = Session(int(sys.argv[1]))
    for address in sys.argv[3:]:
        with redis.Redis.from_url(f"redis://{address}", socket_timeout=5) as replica:
            balances = session.read_balances(replica, int(sys.argv[2]))
        print(json.dumps({"token": session.token, "balances": balances}))
