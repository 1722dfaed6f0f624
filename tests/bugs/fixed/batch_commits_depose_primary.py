"""Valid batch commits block the primary's heartbeats, so it is deposed, and so is each successor that gets the resends.

Eight connections each commit 65,536 one-byte writes to 4-byte records. No fault is injected.
With --control, the records have 256 bytes, so that a page has fewer runs.
"""

# cores: 4
import collections
import sys
import time

import cluster
import support

CONNECTION_COUNT, OPERATION_COUNT, ROUND_COUNT = 8, 65_536, 8


def main():
    record_bytes = 256 if "--control" in sys.argv else 4
    operations = [
        argument
        for index in range(OPERATION_COUNT)
        for argument in ("WRITE", *divmod(index * record_bytes, cluster.PAGE_SIZE), "x")
    ]
    with cluster.Cluster(
        "--replicas", 1, "--candidates", 1, "--shards", 1, all_candidates=True
    ) as nodes:
        nodes.create()
        time.sleep(1)
        requests = [
            cluster.encode_command(
                ["TXN.COMMIT", support.create_uuid_v7(), "TIMEOUT", 60_000, *operations]
            )
            for _ in range(CONNECTION_COUNT)
        ]
        initial_count = len(nodes.search_logs("became the primary"))
        for round_index in range(ROUND_COUNT):
            if not requests:
                break
            if cluster.wait_until(nodes.find_primary, 20) is None:
                print("set-up failed: no primary")
                return 2
            primary = nodes.find_primary()
            connections = [nodes.connect(primary, 70) for _ in requests]
            for connection, request in zip(connections, requests):
                connection.socket.sendall(request[:-1])
            for connection, request in zip(connections, requests):
                connection.socket.sendall(request[-1:])
            replies = [connection.read_reply() for connection in connections]
            kinds = collections.Counter(
                "LSN" if isinstance(reply, int) else reply.kind for reply in replies
            )
            print(f"round={round_index} primary={primary} replies={dict(kinds)}")
            requests = [
                request for request, reply in zip(requests, replies) if not isinstance(reply, int)
            ]
            time.sleep(0.5)
        failover_count = len(nodes.search_logs("became the primary")) - initial_count
        print(
            f"expected: 0 failovers and 0 unsettled commits; actual: {failover_count} failovers and "
            f"{len(requests)} unsettled commits after at most {ROUND_COUNT} attempts"
        )
        return int(failover_count > 0 or bool(requests))


if __name__ == "__main__":
    sys.exit(main())
