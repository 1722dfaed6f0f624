"""A UUID that 0.2.0 stored in mixed case gets its outcome when it is resent in the same spelling.

That release took each spelling for another id, and promised no more.
"""

import sys

import support
from upgrade_support import open_fixture, require

nodes, expected = open_fixture("version-2/mixed-case-id.tar.xz")
with nodes:
    support.start_nodes(nodes, nodes.nodes)
    require(support.read_number(nodes, "primary", 9) == 100, "the stored balance is not 100")
    reply = support.call_with_retry(nodes, "primary", "TXN.COMMIT", expected["id"], "ADD", 9, 0, 100)
    balance = support.read_number(nodes, "primary", 9)
print(f"expected: balance=100 reply={expected['lsn']}; actual: balance={balance} reply={reply}")
sys.exit((balance, reply) != (100, expected["lsn"]))
