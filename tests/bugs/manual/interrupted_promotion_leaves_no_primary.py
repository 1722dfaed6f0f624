"""A replica that is cut off for over 20 s just after its claim fences the primary and never succeeds it.

--control: the link returns after 13 s, which also interrupts the promotion.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from claim_proxy import CLAIM_PATTERN, LogProxy
from cluster import Cluster, wait_until
from support import call_with_retry


def main():
    os.environ["STRESS_DIRECTORY"] = "/dev/shm"
    with Cluster("--replicas", 1) as nodes, ThreadPoolExecutor() as pool:
        nodes.create()
        nodes.kill_node("replica-0")
        proxy, direct_file = LogProxy(nodes, "proxied.toml"), nodes.file
        nodes.file = str(proxy.path)
        nodes.start_node("replica-0")
        nodes.file = direct_file
        assert nodes.wait_ready(30) is not None, nodes.list_unready()

        def is_after_claim(data, is_claim_reply):
            # A status reply repeats the claim, without the parameters of a request.
            return is_claim_reply or (CLAIM_PATTERN.search(data) and b"page_count" not in data)

        proxy.should_delay = is_after_claim
        promotion = pool.submit(nodes.run_command, "promote", "replica-0")
        assert wait_until(lambda: nodes.search_logs("stopped being the primary"), 20) is not None
        proxy.should_delay = lambda *_: True
        if "--control" in sys.argv:
            time.sleep(13)
        else:
            assert wait_until(lambda: nodes.search_logs("promotion was interrupted"), 40)
            time.sleep(2)
        proxy.should_delay = lambda *_: False
        assert nodes.wait_ready(30) is not None, nodes.list_unready()
        replies = [
            call_with_retry(nodes, name, "TXN.COMMIT", "deposit", "ADD", 1, 0, 1, timeout=timeout)
            for name, timeout in (("replica-0", 5), ("primary", 0))
        ]
        print(f"promote: {promotion.result()}")
    print(f"expected: one compute commits; actual: {replies=}")
    return int(not any(isinstance(reply, int) for reply in replies))


sys.exit(main())
