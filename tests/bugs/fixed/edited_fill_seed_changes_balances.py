"""A page node accepts a changed `fill_seed`, so one read at one LSN has two answers, and an ADD stores the wrong one.

The line is added to the cluster file, and the page nodes are restarted one at a time. With --control no line is added.
"""

import signal
import sys

from cluster import Cluster, wait_until
from upgrade_support import read_balance, require

with Cluster("--replicas", 1) as cluster:
    cluster.create()
    primary, replica = cluster.connect("primary"), cluster.connect("replica-0")
    lsn = primary.call("TXN.COMMIT", "first", "TIMEOUT", 10000, "ADD", 7, 8, 100)

    def read_page(connection):
        return connection.call("PAGE.READ", "AT", lsn, "TIMEOUT", 10000, "FORMAT", "I64", 7, 0, 8)

    require(isinstance(read_page(replica), list), "the first read failed")
    if "--control" not in sys.argv:
        with open(cluster.file, "w") as file:
            file.write("fill_seed = 1\n" + cluster.full_text)
    for name in cluster.pages:
        cluster.kill_node(name, signal.SIGTERM)
        cluster.start_node(name)
        if wait_until(lambda: cluster.get_admin(name, "/ready"), 10) is None:
            print(f"expected a refusal or unchanged pages, actual: {name} refuses to serve")
            sys.exit(0)
    primary.call("CACHE.CLEAR")
    warm_reply, cold_reply = read_page(replica), read_page(primary)
    primary.call("TXN.COMMIT", "second", "TIMEOUT", 10000, "ADD", 7, 0, 5)
    balance = read_balance(cluster, "replica-0", 7)
    print(
        f"expected equal reads and balance=5, actual: warm={warm_reply} cold={cold_reply} balance={balance}"
    )
    sys.exit(0 if warm_reply == cold_reply and balance == 5 else 1)
