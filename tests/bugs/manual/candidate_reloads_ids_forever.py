"""A restarted candidate on a 100 Mbit/s link downloads the same commit id file for ever, and its takeover is late.

The database is idle and has 2 million ids: 80 MB, or 7 s of that link. With --control, the link has 1 Gbit/s.
"""

import json
import subprocess
import sys
import time

import cluster
import support

ID_COUNT, ID_BYTES, CANDIDATE = 2_000_000, 40, "replica-0"


def get_sent_bytes(device):
    return json.loads(subprocess.check_output(["ip", "-json", "-stats", "link", "show", device]))[
        0
    ]["stats64"]["tx"]["bytes"]


def main():
    megabits_per_second = 1000 if "--control" in sys.argv else 100
    with cluster.Cluster(
        "--replicas", 1, "--candidates", 1, "--shards", 1, "--no-tls", has_network=True
    ) as nodes:
        nodes.create()
        nodes.kill_node(CANDIDATE)
        support.commit_filler(nodes, "primary", ID_COUNT)
        time.sleep(2)
        device = f"veth{list(nodes.nodes).index(CANDIDATE)}"
        subprocess.run(
            [
                "tc",
                "qdisc",
                "add",
                "dev",
                device,
                "root",
                "tbf",
                "rate",
                f"{megabits_per_second}mbit",
                "burst",
                "256kb",
                "latency",
                "50ms",
            ],
            check=True,
        )
        initial_bytes = get_sent_bytes(device)
        nodes.start_node(CANDIDATE)
        time.sleep(35)
        earlier_bytes = get_sent_bytes(device)
        time.sleep(5)
        final_bytes = get_sent_bytes(device)
        loaded_bytes = nodes.get_metrics(CANDIDATE).get("log_commit_id_bytes_total")
        if nodes.find_primary() != "primary" or loaded_bytes is None:
            print("set-up failed: the primary has changed, or the candidate has no metrics")
            return 2
        nodes.kill_node("primary")
        start = time.monotonic()
        reply = support.call_with_retry(
            nodes, CANDIDATE, "TXN.COMMIT", support.create_uuid_v7(), "ADD", 1, 0, 1, timeout=60
        )
        idle_rate = (final_bytes - earlier_bytes) / 5e6
        print(f"takeover_seconds={time.monotonic() - start:.1f} reply={reply!r}")
        print(
            f"expected: {ID_COUNT * ID_BYTES // 10**6} MB of ids loaded once, then an idle link; actual: after 40 s, "
            f"{loaded_bytes / 1e6:.0f} MB loaded of {(final_bytes - initial_bytes) / 1e6:.0f} MB received, still {idle_rate:.1f} MB/s"
        )
        return int(idle_rate > 1)


if __name__ == "__main__":
    sys.exit(main())
