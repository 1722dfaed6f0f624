# A steady load filled a disk of the documented size

**Found by** the page service's tester. Overwriting 256 whole pages at 2 MiB/s filled 246 MiB.

**Cause.** Checkpoints added half to the history of such pages, and merges by size took any free space.

**Fix.** A block whose first entry replaces the whole page has an empty checkpoint, which needs no new file version. A merge by size starts only if its inputs fit in half of the free space, or if there are over 24 runs.

**Test.** `stores_no_checkpoint_before_a_write_of_the_whole_page`.

**Cost.** A tight disk has more runs for a read to probe. Not measured.
