"""After warm_restart is turned off, the old shared memory file stays beside the new private cache. The control leaves it on."""

import os
import signal

from cache_support import IS_CONTROL, MIB, read_pages, report_result, start_until_ready
from cluster import Cluster

PAGES = range(0, 62_000_000, 1000)
with Cluster("--replicas", 1, "--cache-size", "512MiB", "--log-memory", "16MiB") as cluster:
    read_pages(cluster.create().connect("replica-0"), PAGES)
    cluster.kill_node("replica-0", signal.SIGTERM)
    if not IS_CONTROL:
        text = open(cluster.file).read()
        open(cluster.file, "w").write(text.replace("warm_restart = true", "warm_restart = false"))
    start_until_ready(cluster, "replica-0")
    read_pages(cluster.connect("replica-0"), PAGES)
    private_mib = cluster.get_memory_mib("replica-0")["RssAnon"]
    file_mib = (
        sum(os.stat(path).st_blocks * 512 for path in cluster.list_shared_files("replica-0")) // MIB
    )
    report_result(
        private_mib + file_mib <= 512 + 16 + 128,
        "at most 656 MiB",
        f"private_mib={private_mib} shared_file_mib={file_mib}",
    )
