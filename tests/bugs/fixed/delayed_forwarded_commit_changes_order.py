"""A forwarded commit that a link delays overwrites a later, acknowledged commit of its connection.

The link from the replica to the primary drops packets until the first commit has got `UNKNOWN` and the second
has been sent. Both then arrive together, and the first waits for a fetch. The second must commit last or be
refused. While the link stays cut it must be refused, and a resend of the first must let it commit.
With --control, the link has no fault.
"""

import sys

from cluster import Cluster, ReplyError, wait_until

LINKS = [] if "--control" in sys.argv else [("replica-0", "primary")]
OPTIONS = ("--replicas", 1, "--shards", 1, "--no-tls", "--fetch-delay", "200ms")


def create_commit(commit_id, timeout_ms, *operations):
    return ["PRIMARY", timeout_ms, "TXN.COMMIT", commit_id, "TIMEOUT", timeout_ms, *operations]


def create_commits(page, timeout_ms):
    check = ("CHECKMIN", 5000 * page, 0, 0)
    first = create_commit(f"first-{page}", timeout_ms, *check, "WRITE", page, 0, "1")
    return first, create_commit(f"second-{page}", 10_000, "WRITE", page, 0, "2")


def send_without_reply(connection, page):
    """Leaves the links cut."""
    start = create_commit(f"start-{page}", 10_000, "WRITE", page, 0, "0")
    assert wait_until(lambda: isinstance(connection.call(*start), int), 30) is not None
    nodes.network.cut_links(LINKS)
    reply = connection.call(*create_commits(page, 800)[0])
    assert not LINKS or "did not reply" in reply, f"{reply=}"


def settle_commit(connection, commit):
    assert wait_until(lambda: isinstance(connection.call(*commit), int), 30) is not None


def read_value(page):
    return nodes.connect("primary").check_call("PAGE.READ", "TIMEOUT", 10_000, page, 0, 1)[1][1]


with Cluster(*OPTIONS, has_network=True).create() as nodes:
    connection = nodes.connect("replica-0")
    send_without_reply(connection, 7)
    first, second = create_commits(7, 10_000)
    connection.send_commands([second])
    nodes.network.restore_links(LINKS)
    reply = connection.read_reply()
    settle_commit(nodes.connect("primary"), first)
    if isinstance(reply, ReplyError):
        assert reply.kind == "LOADING", f"{reply=}"
        assert connection.input.read() == b"", "the connection got another reply"
        settle_commit(nodes.connect("replica-0"), second)

    connection = nodes.connect("replica-0")
    send_without_reply(connection, 8)
    nodes.network.restore_links(LINKS)
    for commit in create_commits(8, 10_000):
        settle_commit(connection, commit)

    values = [read_value(7), read_value(8)]

    if LINKS and values == [b"2", b"2"]:
        connection = nodes.connect("replica-0")
        send_without_reply(connection, 9)
        refusal = connection.call(*create_commits(9, 1000)[1])
        assert "resend that id" in refusal, f"{refusal=}"
        assert connection.input.read() == b"", "the connection got another reply"
print(f"{reply=}; expected values=[b'2', b'2'], actual {values=}")
sys.exit(values != [b"2", b"2"])
