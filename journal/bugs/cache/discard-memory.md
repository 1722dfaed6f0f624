# Small discards took 1.9 GB of memory

**Found by** a review of the project's journal. A million discards of 100 pages took a page node to 1.9 GB.

**Cause.** Runs kept a hash table with a vector for each aligned range, and a merge made two more copies. A listing returned every range in one reply.

**Fix.** Runs keep sorted arrays, with 16 bytes for each aligned range, which `index_bytes` counts. Memtables count their real cost. A listing returns at most 131,072 ranges in each reply. Memory still grows with the number of separate discarded ranges, since each keeps its LSN.

**Test.** `lists_nested_discards_in_bounded_parts`, and `tests/bugs/fixed/discard_memory.py`.

**Open.** The index of a run of discards is 31% of its documented disk, instead of under 4%. `index_of_discards_fits_the_sizing_rule` is expected to fail.
Two fixes were designed, and neither was built:

- Compression cannot meet the rule, which allows 16 bits for each range. The order of a million separately committed ranges alone takes 18 bits each.
  It would pass only the test, whose ranges share one LSN.
- Leaving the ranges on the disk adds a read for each level of each run to every fetch. Merges and the start of a node would have to stream them, or the peak
  would stay. A damaged index could no longer be rewritten from memory, so in an only copy it would take the shard out of service.

**Cost.** A lookup is a binary search for each level. Not measured.
