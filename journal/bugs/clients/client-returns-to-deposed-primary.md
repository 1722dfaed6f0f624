# The Rust client returned to a deposed primary

The clients' tester found it. With the old primary cut off from the log but not from clients, half of all commits went back to it.

**Cause.** Discovery avoids the current primary, so it asked the deposed one, which lists itself. Any reachable node could replace the primary.

**Fix.** `INFO` reports `epoch`, and a ready primary never yields to a report from a lower one. Never lowering the epoch at all would strand
a client after a restore. A fourth field in `CLUSTER.NODES` would break programs that unpack three, so discovery asks one node twice.

**Test.** `does_not_return_to_a_deposed_primary_that_lists_itself`.

**Cost.** One more request in each discovery.
