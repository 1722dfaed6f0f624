"""A former primary kept its connections, so a redis-py pool behind HAProxy got READONLY indefinitely.

HAProxy runs examples/haproxy.cfg: first without closing any connection, and then unchanged, for a
primary that is paused and so cannot close its own.
"""

import re
import signal

from cluster import Cluster, wait_until
from haproxy_support import PRIMARY_PORT, READER_PORT, read_example, start_haproxy

import redis

RECOVERY_TIMEOUT_S = 40


def commit_deposit(client, commit_id):
    """Resends one deposit through the pool of `client` until it succeeds."""
    errors = []

    def try_commit():
        try:
            return client.execute_command("TXN.COMMIT", commit_id, "ADD", 7, 0, 1)
        except redis.RedisError as error:
            errors.append(repr(error))

    assert wait_until(try_commit, RECOVERY_TIMEOUT_S, 0.2) is not None, f"{commit_id=} {errors[-1]}"


def wait_for_routes(log_path):
    def has_one_primary():
        return len(re.findall(r"Server primary/\S+ is DOWN", log_path.read_text())) >= 2

    assert wait_until(has_one_primary, 30) is not None, log_path.read_text()


with Cluster("--replicas", 2, "--candidates", 2) as nodes:
    configuration = read_example(nodes.create())
    without_shutdown = configuration.replace("on-marked-down shutdown-sessions", "")
    assert without_shutdown != configuration
    with start_haproxy(nodes, without_shutdown) as log_path:
        wait_for_routes(log_path)
        used_client, unused_client = (redis.Redis("127.0.0.1", PRIMARY_PORT) for _ in range(2))
        commit_deposit(used_client, "before")
        assert unused_client.ping()
        nodes.check_command("promote", "replica-0")
        commit_deposit(used_client, "used")
        commit_deposit(unused_client, "unused")

    with start_haproxy(nodes, configuration) as log_path:
        wait_for_routes(log_path)
        client = redis.Redis("127.0.0.1", PRIMARY_PORT)
        commit_deposit(client, "before-pause")
        nodes.signal_node(nodes.find_primary(), signal.SIGSTOP)
        commit_deposit(client, "after-pause")
        reader = redis.Redis("127.0.0.1", READER_PORT)
        reply = reader.execute_command("PAGE.READ", "FORMAT", "I64", "TIMEOUT", 20000, 7, 0, 8)
        assert reply[1][1] == b"5", f"{reply=}"
print("each pool followed the primary, and each deposit committed once")
