"""A full `commit_id_budget` refuses new ids and evicts none, so a resend with a newer SINCE pays once.

A UUIDv7 that the primary has forgotten gets its outcome too.

With --control, the resend has the SINCE of the first attempt.
"""

import sys

import cluster
import support

options = ["--replicas", 0, "--copies", 1, "--set", "commit_id_budget=1MiB"]
with cluster.Cluster(*options) as nodes:
    nodes.create()

    def call_primary(*arguments):
        return support.call_with_retry(nodes, "primary", *arguments)

    since = call_primary("PAGE.READ", 0, 0, 0)[0]
    lsn = call_primary("TXN.COMMIT", "payment-1", "SINCE", since, "ADD", 7, 0, 10)
    assert isinstance(lsn, int), f"first attempt: reply={lsn}"
    dated_payment = ("TXN.COMMIT", support.create_uuid_v7(), "ADD", 8, 0, 10)
    dated_lsn = call_primary(*dated_payment)
    # The budget holds 26,214 ids.
    connection = cluster.Connection(nodes.endpoints["primary"], 60)
    for first_number in range(0, 30_000, 1000):
        for number in range(first_number, first_number + 1000):
            command = ["TXN.COMMIT", number, "SINCE", since, "TIMEOUT", 30_000, "WRITE", 9, 0, "x"]
            connection.socket.sendall(cluster.encode_command(command))
        for _ in range(1000):
            connection.input.readline()
    support.commit_filler(nodes, "primary", support.REMEMBERED_ID_COUNT + 10_000)
    if "--control" not in sys.argv:
        since = call_primary("PAGE.READ", 0, 0, 0)[0]
    reply = call_primary("TXN.COMMIT", "payment-1", "SINCE", since, "ADD", 7, 0, 10)
    balance = support.read_number(nodes, "primary", 7)
    dated_reply = call_primary(*dated_payment)
    end_lsn = call_primary("PAGE.READ", 0, 0, 0)[0]
    refusal = str(connection.call("TXN.COMMIT", "payment-2", "SINCE", end_lsn, "ADD", 7, 0, 10))
print(f"expected: balance=10 reply={lsn} dated_reply={dated_lsn}; actual: {balance=} {reply=} {dated_reply=} {refusal=}")
sys.exit((balance, reply, dated_reply) != (10, lsn, dated_lsn) or "commit_id_budget" not in refusal)
