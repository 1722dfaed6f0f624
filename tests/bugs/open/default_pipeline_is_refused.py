"""redis-py's `pipeline()` sends its commands between MULTI and EXEC by default, and the port refuses them.

With --control, they are sent as by `pipeline(transaction=False)`.
"""

import sys

from cluster import Cluster
from support import read_number

with Cluster("--replicas", 0) as nodes:
    connection = nodes.create().connect("primary", 60)
    commands = [("TXN.COMMIT", "deposit", "TIMEOUT", 30000, "ADD", 7, 0, 100)]
    if "--control" not in sys.argv:
        commands = [("MULTI",), *commands, ("EXEC",)]
    connection.send_commands(commands)
    replies = [connection.read_reply() for _ in commands]
    balance = read_number(nodes, "primary", 7)
print(f"expected: balance=100; actual: {balance=} reply={replies[0]}")
sys.exit(balance != 100)
