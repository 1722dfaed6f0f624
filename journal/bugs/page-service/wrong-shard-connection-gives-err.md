# A connection to another shard's node gave `ERR`

**Found by** the upgrade tester. After a page node moved, half of the misses got `ERR page N is not in shard 0`, even after `SIGHUP`.

**Cause.** The client never checked which shard a connection reached, and kept the connection open.

**Fix.** Every reply frame names the node's shard and shard count. The client closes the connection on a mismatch, before it counts the node as serving, and each reconnection uses the current address.

**Test.** `never_reads_from_an_address_that_serves_another_shard`.

**Cost.** 8 bytes in each reply frame, a change of the node protocol. Speed was not measured.
