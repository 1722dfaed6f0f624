"""The page service lags by 2 GB of one-byte changes, whose index is several times its memory bound.

A primary and a replica then start cold. From 5 s later, every commit and read must succeed with the right
bytes. When the index dropped its oldest runs, no read did, not even of an unchanged page.
It needs about 14 GB under TMPDIR. With --control, the lag is 200 MB.
"""

import random
import sys
import time

import cluster

LAG_BYTES = 2 * 10 ** (8 if "--control" in sys.argv else 9)
WRITES_PER_COMMIT = 4096
PIPELINE_LENGTH = 20
FIRST_CHANGED_PAGE = 100_000_000
LOAD_SECONDS = 15
generator = random.Random(1)
page_lists = [
    generator.sample(range(FIRST_CHANGED_PAGE, 390_000_000), WRITES_PER_COMMIT) for _ in range(1500)
]
# By page, for those that are read: the LSN of its last change, and the number at offset 8.
page_lsns = {page: 0 for pages in page_lists for page in pages[:50]}
counters = dict.fromkeys(page_lsns, 0)


def build_lag(connection):
    bodies = []
    for pages in page_lists:
        writes = [argument for page in pages for argument in ("WRITE", page, 0, "x")]
        bodies.append(cluster.encode_command(writes).partition(b"\n")[2])
    last_lsns = [0] * len(bodies)
    commit_count = 0
    while max(last_lsns) < LAG_BYTES:
        indexes = [(commit_count + offset) % len(bodies) for offset in range(PIPELINE_LENGTH)]
        for index in indexes:
            prefix = ["TXN.COMMIT", cluster.create_uuid7(generator), "TIMEOUT", 30_000]
            header = cluster.encode_command(prefix).partition(b"\n")[2]
            argument_count = len(prefix) + 4 * WRITES_PER_COMMIT
            connection.socket.sendall(b"*%d\r\n" % argument_count + header + bodies[index])
        for index in indexes:
            last_lsns[index] = connection.read_reply()
            assert isinstance(last_lsns[index], int), last_lsns[index]
        commit_count += PIPELINE_LENGTH
    for pages, lsn in zip(page_lists, last_lsns):
        for page in page_lsns.keys() & pages:
            page_lsns[page] = max(page_lsns[page], lsn)


def run_load(primary, replica):
    """Returns the number of requests, and the replies that are errors or wrong."""
    changed_pages = list(page_lsns)
    request_count = 0
    failures = []
    deadline = time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline:
        pages = generator.sample(changed_pages, 50)
        additions = [argument for page in pages[:4] for argument in ("ADD", page, 8, 1)]
        lsn = primary.call("TXN.COMMIT", cluster.create_uuid7(generator), *additions)
        if not isinstance(lsn, int):
            return request_count, [*failures, lsn]
        for page in pages[:4]:
            page_lsns[page] = lsn
            counters[page] += 1
        pages += generator.sample(range(FIRST_CHANGED_PAGE), 50)
        replica.send_commands([("PAGE.READ", "MIN", lsn, page, 0, 16) for page in pages])
        for page in pages:
            first_word = b"x" if page in page_lsns else b""
            expected_bytes = first_word.ljust(8, b"\0") + counters.get(page, 0).to_bytes(8, "little")
            reply = replica.read_reply()
            if reply[1] != [page_lsns.get(page, 0), expected_bytes]:
                failures.append(reply)
        request_count += 1 + len(pages)
    return request_count, failures


with cluster.Cluster("--replicas", 1, "--shards", 1, "--copies", 1).create() as nodes:
    assert nodes.run_command("fault", "lag")[0] == 0
    build_lag(nodes.connect("primary", 60))
    for name in nodes.computes:
        nodes.kill_node(name)
        nodes.start_node(name, "--cold")
    time.sleep(5)
    request_count, failures = run_load(nodes.connect("primary"), nodes.connect("replica-0"))
    end_lsn = nodes.get_metrics("primary")["lsn"]
    assert end_lsn - nodes.get_metrics("page-0")["lsn"] > 0.99 * LAG_BYTES
    index_bytes = nodes.get_metrics("log-0")["log_index_bytes"]
    memory_mib = [nodes.get_memory_mib(name)["VmHWM"] for name in nodes.logs]
    assert nodes.run_command("fault", "lag", "--bytes", "0B")[0] == 0
    catch_up_s = cluster.wait_until(lambda: nodes.get_metrics("page-0")["lsn"] >= end_lsn, 300)
    assert catch_up_s is not None, "the page service does not catch up"
print(
    f"expected: no failure; actual: {request_count=} failure_count={len(failures)} "
    f"{index_bytes=:.0f} {memory_mib=} {catch_up_s=:.0f} {failures[:1]=}"
)
sys.exit(len(failures) > 0)
