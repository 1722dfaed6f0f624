"""With the page service 2 GB behind, one cold replica's reads of hot pages time out.

Each change writes a page's header and one row. If the log's index drops large folds, a read takes
every change of its page. With --control, each change writes the same row, so the folds are small.
"""
# cores: 8

import collections
import random
from concurrent.futures import ThreadPoolExecutor

import cluster
from pages_support import IS_CONTROL, get_metric, report_result

PAGE_COUNT = 2048
LAG_BYTES = 2 * 10**9
CONNECTION_COUNT = 128
DISTINCT_COMMIT_COUNT = 499
ROW_OFFSETS = [64] if IS_CONTROL else range(64, cluster.PAGE_SIZE, 32)
FIELD_BYTES = 24
generator = random.Random(1)
expected_pages = [bytearray(cluster.PAGE_SIZE) for _ in range(PAGE_COUNT)]


def encode_operations():
    """Returns the encoded arguments that change each page once, and applies them to the model."""
    arguments = []
    for page, image in enumerate(expected_pages):
        for offset, length in ((0, 8), (generator.choice(ROW_OFFSETS), FIELD_BYTES)):
            image[offset : offset + length] = data = generator.randbytes(length)
            arguments += ["WRITE", page, offset, data]
    return cluster.encode_command(arguments).partition(b"\n")[2]


def write_history(nodes):
    commits = [encode_operations() for _ in range(DISTINCT_COMMIT_COUNT)]
    connection, lsn = nodes.connect("primary", 90), 0
    while lsn < LAG_BYTES - 100 * PAGE_COUNT * DISTINCT_COMMIT_COUNT:
        for operations in commits:
            prefix = ["TXN.COMMIT", cluster.create_uuid7(generator), "TIMEOUT", 60000]
            connection.socket.sendall(
                b"*%d\r\n" % (len(prefix) + 8 * PAGE_COUNT)
                + cluster.encode_command(prefix).partition(b"\n")[2]
                + operations
            )
            lsn = connection.read_reply()
            assert isinstance(lsn, int), lsn
    return lsn


def classify_read(nodes, page):
    connection = nodes.connect("replica-0")
    reply = connection.call("PAGE.READ", page, 0, cluster.PAGE_SIZE)
    connection.close()
    if isinstance(reply, cluster.ReplyError):
        return reply.kind
    return "exact" if reply[1][1] == expected_pages[page] else "wrong"


with cluster.Cluster("--replicas", 1, "--cache-size", "64MiB").create() as nodes:
    nodes.kill_node("replica-0")
    assert nodes.run_command("fault", "lag")[0] == 0
    lsn = write_history(nodes)

    def is_indexed():
        return all(get_metric(nodes, name, "log_indexed_lsn") >= lsn for name in nodes.logs)

    assert cluster.wait_until(is_indexed, 120) is not None
    nodes.start_node("replica-0", "--cold")
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        pages = generator.sample(range(PAGE_COUNT), PAGE_COUNT)
        counts = dict(collections.Counter(pool.map(lambda page: classify_read(nodes, page), pages)))
    expected = {"exact": PAGE_COUNT}
    report_result(counts == expected, expected, counts)
