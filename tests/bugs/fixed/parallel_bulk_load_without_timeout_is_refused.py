"""A parallel bulk load without a `TIMEOUT` was refused in part, instead of waiting for the sequencer.

Each connection sends its whole pipeline at once. The control's commits have `TIMEOUT 600000`.
"""
# cores: 8

import sys
import time

from bulk_load_support import BulkLoad
from cluster import Cluster

OPTIONS = ["TIMEOUT", 600_000] if "--control" in sys.argv else []

with Cluster("--replicas", 0, "--copies", 1).create() as cluster:
    load = BulkLoad(cluster, 8, 16_000, OPTIONS)
    start = time.monotonic()
    reply_counts = load.collect_reply_counts()
    print(f"{reply_counts=} duration_s={time.monotonic() - start:.1f}")
sys.exit(set(reply_counts) != {"OK"})
