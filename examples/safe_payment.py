"""Moves money between two accounts at most once, whatever fails.

usage: python safe_payment.py HOST:PORT PAYMENT_ID PAYER_PAGE PAYEE_PAGE AMOUNT

An account's balance is the i64 at offset 0 of its page. HOST:PORT may be any compute.
"""

import re
import sys
import time

import redis

RETRY_SECONDS = 30


class InsufficientFunds(Exception):
    """The payment did not commit."""


def transfer_funds(address, payment_id, payer, payee, amount):
    """Returns the commit's LSN, which is the session token for later reads.

    Store payment_id before the call. After a TimeoutError the outcome is open, and only another
    call with the same payment_id settles it.
    """
    if amount <= 0:
        raise ValueError(f"amount={amount} is not positive")
    deadline = time.monotonic() + RETRY_SECONDS
    target, since = address, None
    while True:
        try:
            with redis.Redis.from_url(f"redis://{target}") as client:
                if since is None:
                    since = client.execute_command("PAGE.READ", "MIN", 0, payer, 0, 0)[0]
                return client.execute_command(
                    "TXN.COMMIT", payment_id, "SINCE", since,
                    "CHECKMIN", payer, 0, amount,
                    "ADD", payer, 0, -amount,
                    "ADD", payee, 0, amount,
                )
        except redis.AuthenticationError:
            raise
        except redis.ReadOnlyError as error:
            primary = re.search(r"primary=(\S+)", str(error))[1]
            target = address if primary == "none" else primary
        except (redis.ConnectionError, redis.TimeoutError):
            # redis-py also raises ConnectionError for LOADING.
            target = address
        except redis.ResponseError as error:
            if str(error).startswith("CONFLICT operation=0 "):
                raise InsufficientFunds(payment_id) from error
            if not str(error).startswith(("UNKNOWN ", "TIMEOUT ", "OVERLOADED ")):
                raise
        if time.monotonic() > deadline:
            raise TimeoutError(f"payment_id={payment_id} is not settled")
        time.sleep(0.05)


if __name__ == "__main__":
    try:
        print(transfer_funds(sys.argv[1], sys.argv[2], *map(int, sys.argv[3:6])))
    except InsufficientFunds:
        sys.exit("insufficient funds")
