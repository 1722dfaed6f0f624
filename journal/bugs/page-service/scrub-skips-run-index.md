# The scrub skipped a run's index

**Found by** the page service's tester. A flipped bit in an index survived two scrubs. The other copy's disk and one restart then lost the shard.

**Cause.** Only opening a run verified its header, index and trailer.

**Fix.** The scrub verifies them, as does a node that sends the run to a peer. After a failure the node rewrites the run from its index in memory, which needs no other copy.

**Test.** `rebuilds_from_a_running_copy_whose_index_is_damaged_on_disk`, and `tests/bugs/fixed/scrub_skips_run_index.py`.

**Cost.** A scrub also reads each index, and holds one in memory meanwhile. Not measured.
