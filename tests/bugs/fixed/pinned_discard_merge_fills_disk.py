"""A merge whose output cannot fit still starts and fills the disk, if a pin keeps pages that a later discard removes.

`check_merge_space` estimates the output as if every version were folded, whatever the horizon. Two ranges are discarded,
and a pin between the discards keeps the second. The estimate is 0, and the output is 1.5 times the free space.
With --control, the second range is not discarded. The output has the same size, and the merge is refused.
"""

import glob
import os
import time

import cluster
import pages_support
from pages_support import IS_CONTROL, MIB

FIRST_MIB, SECOND_MIB, FREE_MIB = 400, 300, 200

with cluster.Cluster("--replicas", 0, "--retention", "2s", "--set", "max_staleness=1s") as nodes:
    with pages_support.limit_disks(nodes, ["page-0"], 3000 * MIB):
        nodes.create()
        path = pages_support.get_directory(nodes, "page-0")

        def measure_free_mib():
            status = os.statvfs(path)
            return status.f_bavail * status.f_frsize // MIB

        def has_finished_merges(lsn):
            def has_partial_file():
                return glob.glob(f"{path}/data/*.partial")

            is_expired = pages_support.get_metric(nodes, "page-0", "horizon_lsn") >= lsn
            return is_expired and cluster.wait_until(has_partial_file, 3) is None

        pages_support.write_pages(nodes, FIRST_MIB * 128, SECOND_MIB * 128, 1)
        lsn = pages_support.write_pages(nodes, 0, FIRST_MIB * 128, 1)
        assert pages_support.wait_until_durable(nodes, nodes.pages, lsn)
        time.sleep(12)
        # An earlier merge must not take or return space after the disk is filled.
        assert cluster.wait_until(lambda: has_finished_merges(lsn), 180) is not None, "merges continue"
        with open(f"{path}/ballast", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, (measure_free_mib() - FREE_MIB) * MIB)
        lsn = pages_support.commit_operations(nodes, "DISCARD", 0, FIRST_MIB * 128)
        nodes.connect("primary").check_call("SNAPSHOT.PIN", lsn, 600_000)
        if not IS_CONTROL:
            pages_support.commit_operations(nodes, "DISCARD", FIRST_MIB * 128, SECOND_MIB * 128)
        min_free_mib, deadline = FREE_MIB, time.monotonic() + 35
        while time.monotonic() < deadline:
            min_free_mib = min(min_free_mib, measure_free_mib())
            time.sleep(0.002)
        full_count = len(nodes.search_logs("cannot merge.*No space left"))
        refusal_count = len(nodes.search_logs("no space for a merge"))
        assert full_count + refusal_count > 0, f"no merge was due: {min_free_mib=}"
pages_support.report_result(
    full_count == 0, "no merge fills the disk", f"{min_free_mib=} {full_count=} {refusal_count=}"
)
