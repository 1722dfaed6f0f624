"""A first attempt with a current SINCE gets EXPIRED if its id is a UUIDv7 from a clock that is behind.

With --control, the id is a UUIDv4.
"""

import sys
import uuid

import cluster
import support


def main():
    with cluster.Cluster("--replicas", 0, "--shards", 1, "--set", "log_retention=5s") as nodes:
        nodes.create()
        support.call_with_retry(
            nodes, "primary", "TXN.COMMIT", support.create_uuid_v7(), "ADD", 3, 0, 1
        )
        support.commit_filler(nodes, "primary", support.REMEMBERED_ID_COUNT + 10_000)
        since = support.call_with_retry(nodes, "primary", "PAGE.READ", 0, 0, 0)[0]
        if not isinstance(since, int):
            print("set-up failed: cannot read the log's end")
            return 2
        commit_id = str(uuid.uuid4()) if "--control" in sys.argv else support.create_uuid_v7(-300)
        reply = support.call_with_retry(
            nodes, "primary", "TXN.COMMIT", commit_id, "SINCE", since, "ADD", 4, 0, 100
        )
        print(
            f"expected: an LSN for a first attempt with since={since}, the log's end; actual: {reply!r}"
        )
        return int(not isinstance(reply, int))


if __name__ == "__main__":
    sys.exit(main())
