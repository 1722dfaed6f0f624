"""An open with `takeover=1` that loses to a concurrent promotion is told to add `takeover=1`.

--control: the opens run one after another.
"""

import multiprocessing
import sqlite3
import sys

from sqlite_support import IS_CONTROL, connect_database, start_services
from support import load_extension

ROUND_COUNT, OPEN_COUNT = 3, 4


def take_over(cluster_file):
    """Returns the error's message, or an empty string."""
    try:
        connect_database(cluster_file, "role=primary&takeover=1").close()
        return ""
    except sqlite3.OperationalError as error:
        return str(error)


load_extension()
# The delay makes the promotions overlap.
with start_services("--log-append-delay", "200ms..200ms") as nodes:
    with multiprocessing.Pool(1 if IS_CONTROL else OPEN_COUNT) as pool:
        messages = pool.map(take_over, [nodes.file] * ROUND_COUNT * OPEN_COUNT, chunksize=1)
assert "" in messages, f"no open succeeded: {messages=}"
wrong_advice_count = sum("add takeover=1" in message for message in messages)
print(f"expected: wrong_advice_count=0; actual: {wrong_advice_count=}")
sys.exit(wrong_advice_count > 0)
