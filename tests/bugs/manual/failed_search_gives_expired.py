"""A resend of an id that the log still keeps gets EXPIRED while the log does not answer the id search.

The id is a UUIDv7 from a client whose clock is 13 s ahead, so it is kept as undated for 24 hours.
With --control, the log nodes are not paused.
"""

import signal
import sys
import time

import cluster
import support

CLOCK_OFFSET_SECONDS = 13


def main():
    with cluster.Cluster("--replicas", 0, "--shards", 1, "--set", "log_retention=5s") as nodes:
        nodes.create()
        payment = ["TXN.COMMIT", support.create_uuid_v7(CLOCK_OFFSET_SECONDS), "ADD", 2, 0, 100]
        lsn = support.call_with_retry(nodes, "primary", *payment)
        if not isinstance(lsn, int) or not nodes.get_metrics("primary").get(
            "commit_future_ids_total"
        ):
            print(f"set-up failed: the id was not stored as undated, reply={lsn}")
            return 2
        time.sleep(CLOCK_OFFSET_SECONDS + 1)
        support.call_with_retry(
            nodes, "primary", "TXN.COMMIT", support.create_uuid_v7(), "ADD", 3, 0, 1
        )
        support.commit_filler(nodes, "primary", support.REMEMBERED_ID_COUNT + 10_000)
        paused_names = [] if "--control" in sys.argv else nodes.logs
        for name in paused_names:
            nodes.signal_node(name, signal.SIGSTOP)
        reply = nodes.connect("primary").call(*payment)
        for name in paused_names:
            nodes.signal_node(name, signal.SIGCONT)
        later_reply = support.call_with_retry(nodes, "primary", *payment)
        print(
            f"expected: {lsn} or a retryable error; actual: {reply!r}, and a later resend returns {later_reply!r}"
        )
        return int(isinstance(reply, cluster.ReplyError) and reply.kind == "EXPIRED")


if __name__ == "__main__":
    sys.exit(main())
