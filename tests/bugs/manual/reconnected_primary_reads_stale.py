"""A SQLite primary that reconnects during a takeover gets a lease that its successor ignores.

Its connections are reset, so the successor finds the writer absent. It reconnects while the
successor's claim is delayed, and is then cut off. The stale read needs the claim and one commit
to end within 0.8 s, so a loaded machine can hide it.

--control: the connections are not reset.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from claim_proxy import CLAIM_PATTERN, LogProxy
from sqlite_support import IS_CONTROL, connect_database, run_main, start_services
from support import execute_in_process, start_sqlite_process

QUERY = "SELECT balance FROM accounts"


def main():
    os.environ["STRESS_DIRECTORY"] = "/dev/shm"
    with start_services() as nodes, ThreadPoolExecutor() as pool:
        old_proxy, new_proxy = LogProxy(nodes, "old.toml"), LogProxy(nodes, "new.toml")
        uri = f"file:bank?vfs=porthold&cluster={old_proxy.path}&role=primary&timeout_ms=5000"
        with start_sqlite_process(uri) as primary:
            assert execute_in_process(primary, "CREATE TABLE accounts AS SELECT 0 balance") == "[]"
            time.sleep(2)
            if not IS_CONTROL:
                old_proxy.reset_connections()
            time.sleep(2)

            new_proxy.should_delay = lambda data, _: CLAIM_PATTERN.search(data)
            takeover = pool.submit(connect_database, new_proxy.path, "role=primary&takeover=1")
            assert new_proxy.has_delayed.wait(10), "the successor sent no claim"
            old_proxy.is_refusing = False
            assert execute_in_process(primary, "UPDATE accounts SET balance = 1") == "[]"
            # Any earlier lease ends, so the next read starts one.
            time.sleep(0.8)
            assert execute_in_process(primary, QUERY) == "[(1,)]"

            start = time.monotonic()
            old_proxy.should_delay = lambda *_: True
            new_proxy.should_delay = lambda *_: False
            successor = takeover.result()
            successor.execute("UPDATE accounts SET balance = balance + 20")
            elapsed_s = time.monotonic() - start
            actual = execute_in_process(primary, QUERY)
            assert successor.execute(QUERY).fetchall() == [(21,)]
            primary.kill()
    print(f"expected: 21 or an error; actual: {actual}, with a commit after {elapsed_s=:.2f}")
    return int(actual == "[(1,)]")


run_main(main)
