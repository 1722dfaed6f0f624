"""https://github.com/tarantool/tarantool/issues/5924: a graceful shutdown drops the replies of requests that it has executed.

docs/reference/limits.md says that after SIGTERM the port answers the running requests. One multiplexed connection sends
a commit every millisecond, and receives at 50 Mbit/s. It sends one read of 1 to 128 cached pages (at most 0.17 s on that link),
and the primary gets SIGTERM as the first byte of its reply arrives. That reply must arrive whole, and so must the reply of every
commit that took effect. In the control, the client sends nothing after the read.
"""

import contextlib
import random
import threading
import time

from cluster import Cluster, create_uuid7
from support import exit_with_result, run_shell

SLICES = [argument for page in range(100, 228) for argument in (page, 0, 8192)]


def limit_replies(port: int) -> None:
    run_shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1")


def send_requests(connection, page_count: int, is_control: bool) -> None:
    with contextlib.suppress(OSError):
        for index in range(1001 if is_control else 5000):
            connection.send_commands([["TXN.COMMIT", create_uuid7(random), "ADD", 7, 0, 1]])
            if index == 1000:
                connection.send_commands([["PAGE.READ", "MIN", 0, *SLICES[: 3 * page_count]]])
            time.sleep(0.001)


def run_shutdown(page_count: int, is_control: bool = False) -> dict:
    replies = []
    with Cluster("--replicas", 1).create() as nodes:
        limit_replies(nodes.ports["primary"])
        connection = nodes.connect("primary", 30)
        connection.call("PAGE.READ", "TIMEOUT", 10000, *SLICES)
        arguments = (connection, page_count, is_control)
        threading.Thread(target=send_requests, args=arguments, daemon=True).start()
        try:
            while True:
                if connection.input.peek(1).startswith(b"*"):
                    nodes.processes["primary"].terminate()
                replies.append(connection.read_reply())
        except OSError as error:
            last_error = type(error).__name__
        connection.close()
        nodes.processes["primary"].wait(15)
        replica = nodes.connect("replica-0", 30)
        reply = replica.check_call("PAGE.READ", "TIMEOUT", 10000, "FORMAT", "I64", 7, 0, 8)
        committed_count = int(reply[1][1])
    return {
        "page_count": page_count,
        "unanswered_commits": committed_count - sum(isinstance(reply, int) for reply in replies),
        "has_read_reply": any(isinstance(reply, list) for reply in replies),
        "end": last_error,
    }


run_shell(
    "ip link set lo mtu 1500 gso_max_size 9000 && tc qdisc add dev lo root handle 1: htb"
    " && tc class add dev lo parent 1: classid 1:1 htb rate 50mbit quantum 9000"
)
print("control:", run_shutdown(128, is_control=True))
results = [run_shutdown(page_count) for page_count in (1, 16, 32, 128)]
failures = [
    result for result in results if result["unanswered_commits"] or not result["has_read_reply"]
]
exit_with_result(
    not failures, f"{len(failures)} of {len(results)} shutdowns lost replies {failures}"
)
