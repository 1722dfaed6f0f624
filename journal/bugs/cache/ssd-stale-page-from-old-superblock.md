# An old superblock made the SSD tier serve a stale page

**Found by** reading the journal's claim that any run of linked blocks gives an exact store. No release had the bug.

**Cause.** The claim held only within one process. When the write budget allows no spill, segments are not listed again, and the journal's start moves
past some that still have pages. The next process does not know those segments, so its blocks have none of their records, but they continue the same chain.
If the superblock then returns to an older version, after a power loss or a partial copy, replay finds those pages and takes them for exact at the last block's position.

**Fix.** A process that continues a chain first appends `Entry::Resume` with the offset at which its replay started. Replay drops the segments that were last listed before it.

**Test.** `old_superblock_revives_no_page_that_a_later_process_did_not_follow`, which read page 0 at `page_lsn=0` instead of 2685.
The tier's model test missed it because it never ran out of write budget.
