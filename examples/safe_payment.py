"""Moves money between two accounts at most once, whatever fails.

usage: python safe_payment.py --new-id
       python safe_payment.py HOST:PORT PAYMENT_ID PAYER_PAGE PAYEE_PAGE AMOUNT [TOKEN]

An account's balance is the i64 at offset 0 of its page. HOST:PORT may be any compute.
TOKEN is the highest LSN that the session has seen, and 0 for a new session.
"""

import random
import re
import secrets
import sys
import time
import uuid

import redis

RETRY_SECONDS = 30
ATTEMPT_SECONDS = 5
MIN_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 1


class InsufficientFunds(Exception):
    """The payment did not commit, and its id never will."""


class PaymentExpired(Exception):
    """The id is too old to check. Only the accounts' records can tell whether it committed."""


class SessionLost(Exception):
    """A restore has lost commits that the session saw. The payment did not commit."""


def create_payment_id():
    """Returns a UUIDv7, as uuid.uuid7() does from Python 3.14. It carries its own age."""
    unix_ms = time.time_ns() // 1_000_000
    value = unix_ms << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)
    return str(uuid.UUID(int=value))


def transfer_funds(address, payment_id, payer, payee, amount, token):
    """Returns the session's new token, with which later reads see the payment.

    Store payment_id and token before the call. After a TimeoutError the outcome is open, and only
    another call with the same two settles it.
    """
    if amount <= 0:
        raise ValueError(f"amount={amount} is not positive")
    deadline = time.monotonic() + RETRY_SECONDS
    target = address
    backoff = MIN_BACKOFF_SECONDS
    while True:
        # At a fixed interval, the retries of many clients alone can keep a primary overloaded.
        delay = backoff * random.uniform(0.5, 1)
        backoff = min(2 * backoff, MAX_BACKOFF_SECONDS)
        # A redirect serves one attempt: a primary that is cut off never names its successor.
        url, target = f"redis://{target}", address
        try:
            with redis.Redis.from_url(url, socket_timeout=ATTEMPT_SECONDS) as client:
                # Without SESSION, the new token would hide that a restore has lost the old one.
                lsn = client.execute_command(
                    "TXN.COMMIT", payment_id, "SESSION", token,
                    "CHECKMIN", payer, 0, amount,
                    "ADD", payer, 0, -amount,
                    "ADD", payee, 0, amount,
                )
            return max(token, lsn)
        except redis.AuthenticationError:
            raise
        except redis.ReadOnlyError as error:
            primary = re.search(r"primary=(\S+)", str(error))[1]
            target = address if primary == "none" else primary
        except (redis.ConnectionError, redis.TimeoutError):
            # redis-py also raises ConnectionError for LOADING.
            pass
        except redis.ResponseError as error:
            if str(error).startswith("CONFLICT operation=0 "):
                raise InsufficientFunds(payment_id) from error
            if str(error).startswith("EXPIRED "):
                raise PaymentExpired(payment_id) from error
            if str(error).startswith("TOOOLD "):
                raise SessionLost(token) from error
            if not str(error).startswith(("UNKNOWN ", "TIMEOUT ", "OVERLOADED ")):
                raise
            if match := re.match(r"OVERLOADED retry_after_ms=(\d+)", str(error)):
                delay = max(delay, int(match[1]) / 1000)
        if time.monotonic() > deadline:
            raise TimeoutError(f"payment_id={payment_id} is not settled")
        time.sleep(delay)


if __name__ == "__main__":
    if sys.argv[1] == "--new-id":
        print(create_payment_id())
        sys.exit()
    payer, payee, amount = map(int, sys.argv[3:6])
    token = int(sys.argv[6]) if len(sys.argv) > 6 else 0
    try:
        print(transfer_funds(sys.argv[1], sys.argv[2], payer, payee, amount, token))
    except InsufficientFunds:
        sys.exit("insufficient funds")
    except PaymentExpired:
        sys.exit("expired: the outcome is unknown")
    except SessionLost:
        sys.exit("session lost: a restore has dropped commits that it saw")
