"""A UUIDv7 gets its outcome after 27 million later ones, which is 15 minutes at 30,000 a second.

After 33 million it gets EXPIRED, and the log's dated ids have stopped growing. It needs 7 GB of disk.
"""

import multiprocessing
import sys
import time

import cluster
import support

PROCESS_COUNT = 6
BATCH_COUNT = 1000
MAX_DATED_BYTES = 31_000_000 * 40


def send_uuid_commits(endpoint, commit_count):
    connection = cluster.Connection(endpoint, 120)
    template = cluster.encode_command(
        ["TXN.COMMIT", b"P" * 33 + b"NNN", "TIMEOUT", 60000, "WRITE", 9000, 0, "x"]
    ).replace(b"NNN", b"%03x")
    while commit_count > 0:
        command = template.replace(b"P" * 33, support.create_uuid_v7()[:33].encode())
        connection.socket.sendall(b"".join(command % index for index in range(BATCH_COUNT)))
        for _ in range(BATCH_COUNT):
            line = connection.input.readline()
            if line[:1] == b":":
                commit_count -= 1
            else:
                assert line[1:].decode().split()[0] in support.RETRIED_KINDS, f"reply={line!r}"


def commit_uuids(nodes, name, commit_count):
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        arguments = (nodes.endpoints[name], commit_count // PROCESS_COUNT)
        pool.starmap(send_uuid_commits, [arguments] * PROCESS_COUNT)


def resend_payment(nodes, name, payment, label):
    start = time.monotonic()
    reply = support.call_with_retry(nodes, name, *payment)
    elapsed_ms = (time.monotonic() - start) * 1000
    print(f"{label}: reply={str(reply)[:60]} {elapsed_ms=:.1f} log_memory_mib={nodes.get_memory_mib('log-0')}")
    return reply


def main():
    options = ["--replicas", 1, "--shards", 1, "--copies", 1, "--retention", "1s", "--set", "log_retention=1s"]
    with cluster.Cluster(*options).create() as nodes:
        payment = ("TXN.COMMIT", support.create_uuid_v7(), "ADD", 7, 0, 10)
        lsn = support.call_with_retry(nodes, "primary", *payment)
        commit_uuids(nodes, "primary", 27_000_000)
        replies = [resend_payment(nodes, "primary", payment, "after 27 million")]
        start = time.monotonic()
        assert nodes.run_command("promote", "replica-0")[0] == 0
        print(f"promotion_seconds={time.monotonic() - start:.2f}")
        replies.append(resend_payment(nodes, "replica-0", payment, "after a promotion"))
        support.kill_nodes(nodes, nodes.logs)
        support.start_nodes(nodes, nodes.logs)
        replies.append(resend_payment(nodes, "replica-0", payment, "after a restart of the log"))
        commit_uuids(nodes, "replica-0", 6_000_000)
        time.sleep(2)
        late_reply = resend_payment(nodes, "replica-0", payment, "after 33 million")
        dated_bytes = nodes.get_metrics("log-0")["log_dated_id_bytes"]
        balance = support.read_number(nodes, "replica-0", 7)
    print(f"expected: replies={[lsn] * 3} balance=10; actual: {replies=} {balance=} {dated_bytes=}")
    is_expired = str(late_reply).startswith("EXPIRED")
    return replies == [lsn] * 3 and balance == 10 and is_expired and dated_bytes <= MAX_DATED_BYTES


if __name__ == "__main__":
    sys.exit(not main())
