"""A log link that drops its excess without a queue delays no heartbeat, so flow control never starts.

With 1 MB/s on each log node's link, `MIN` then fails on a replica. --control: the links have 100 MB/s.
"""

# trigger: depends on timing
from capped_log_support import RATE, check_replicas

# With segmentation offload, one packet could exceed the queue's limit at any rate.
check_replicas("ip link set eth0 gso_max_segs 1", f"tc qdisc add dev eth0 root tbf rate {RATE} burst 64kb limit 4kb")
