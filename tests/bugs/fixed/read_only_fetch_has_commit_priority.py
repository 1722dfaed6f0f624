"""A fetch with the read-only token must not overtake other reads by claiming a commit's priority.

A page node serves 500 fetches a second. One frame has 1,000 demand reads, and then one with the priority of a commit.
With the read-write token, that one is answered among the first half. With the read-only token, it must not be.
"""

import socket
import struct

import support
from cluster import Cluster
from service_port_support import encode_frame, encode_framed_hello, read_token

DEMAND_COUNT = 1000
COMMIT_PRIORITY, DEMAND_PRIORITY = 0, 1
REPLY_HEADER_BYTES = 28
# id, page, low_lsn, high_lsn, epoch id and length
REPLY = struct.Struct("<5QI")


def encode_fetch(request_id, priority):
    # id, page, need_lsn, low_lsn, high_lsn, timeout in microseconds, offset, length and priority
    return struct.pack("<5QIHHB", request_id, 7, lsn, lsn, lsn, 30_000_000, 0, 0, priority)


def read_reply_ids(replies):
    """Returns the ids of the next frame's replies."""
    length, _ = struct.unpack("<II", replies.read(8))
    frame, offset, ids = replies.read(length), REPLY_HEADER_BYTES, []
    while offset < len(frame):
        request_id, *_, length = REPLY.unpack_from(frame, offset)
        assert length < 1 << 31, f"{request_id=} has failed"
        ids.append(request_id)
        offset += REPLY.size + length
    return ids


def find_commit_reply_index(access):
    with socket.create_connection(nodes.endpoints[nodes.pages[0]][:2], 30) as client:
        replies = client.makefile("rb")
        client.sendall(replies.read(12) + encode_framed_hello(nodes, 1, read_token(nodes, access)))
        assert replies.read(8) == encode_frame(b""), "the node refused the token"
        fetches = [encode_fetch(index, DEMAND_PRIORITY) for index in range(DEMAND_COUNT)]
        fetches.append(encode_fetch(DEMAND_COUNT, COMMIT_PRIORITY))
        client.sendall(encode_frame(bytes(8) + b"".join(fetches)))
        ids = []
        while len(ids) < len(fetches):
            ids += read_reply_ids(replies)
    return ids.index(DEMAND_COUNT)


OPTIONS = ["--replicas", 0, "--shards", 1, "--secure", "--no-tls", "--fetch-rate-limit", 500]
with Cluster(*OPTIONS).create() as nodes:
    lsn = nodes.connect("primary").check_call("TXN.COMMIT", "fill", "WRITE", 7, 0, b"x")
    read_write_index, read_only_index = map(find_commit_reply_index, ["read-write", "read-only"])
support.exit_with_result(
    read_write_index < DEMAND_COUNT / 2 < read_only_index, f"{read_write_index=} {read_only_index=}"
)
