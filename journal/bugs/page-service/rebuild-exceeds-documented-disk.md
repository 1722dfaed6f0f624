# A rebuild did not fit on a disk of the documented size

**Found by** the page service's tester. After one flipped bit, each attempt ended in `No space left on device`, and the node stayed `loading`.

**Cause.** Each attempt copied every run and removed nothing, and the open store held the replaced files.

**Fix.** The source starts after the last run boundary that both copies share. The receiver closes its runs, and removes each file once the copied chain covers it. If the next run fits only without files that the rebuild will replace, it removes those first: they end before the log's start, or follow a gap, and a verified copy is already sending. It reports `failed` if the run cannot fit.

**Test.** `tests/bugs/fixed/rebuild_exceeds_documented_disk.py`.

**Cost.** On a tight disk, a damaged file can be removed before its replacement is complete. A change of the node protocol.
