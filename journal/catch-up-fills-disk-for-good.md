# A node that caught up filled its disk for good

**Found by** the page service's tester. With 2 MiB of data and 560 MiB of backlog, a restarted node filled 444 MiB and stayed `failed`.

**Cause.** Ingest outran the grace period of the horizons, and the wait for a flush never raised them. So nothing could be folded.

**Fix.** Horizons take effect during that wait. Ingest also pauses while further flushes would take the space of a collection that is due, or will be due at a pending horizon.

**Test.** `tests/bugs/fixed/catch_up_fills_disk_for_good.py`.

**Cost.** On a tight disk, catching up pauses for `2 * max_staleness` and a merge each time that the disk fills.
