# The scrub verified the page cache

**Found by** the page service's tester. A bit flipped on the device passed the scrub, and was found only after a reboot, when the other copy was gone.

**Cause.** The scrub, and the verification of a copied run, used buffered reads.

**Fix.** Both read with `O_DIRECT`. Where the file system refuses that, they evict the range first.

**Test.** `tests/bugs/fixed/scrub_reads_page_cache.py`, which needs a loop device.

**Cost.** Each scrub and each rebuild reads the whole shard from the device. Not measured.
