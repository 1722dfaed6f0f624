"""With 1 MB/s on each log node's link, commits outrun the subscriptions, and `MIN` fails on a replica.

The leader can replicate 500 kB/s. Six replicas and two page nodes can together be fed only 300 kB/s.

--control: the links have 100 MB/s.
"""

from capped_log_support import RATE, check_replicas

check_replicas(f"tc qdisc add dev eth0 root tbf rate {RATE} burst 16kb latency 50ms")
