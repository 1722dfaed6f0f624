# A node that caught up filled its disk for good

**Found by** the page service's tester. With 2 MiB of data and 560 MiB of backlog, a restarted node filled 444 MiB and stayed `failed`.

**Cause.** Ingest outran the grace period of the horizons, and the wait for a flush never raised them. So nothing could be folded.

**Fix.** Horizons take effect during that wait. Ingest also pauses while further flushes would take the space of a collection that is due, or will be due at a pending horizon.

**Test.** `tests/bugs/fixed/catch_up_fills_disk_for_good.py`.

**Cost.** On a tight disk, catching up pauses for `2 * max_staleness` and a merge each time that the disk fills.

**The limit on segments lagged.** `recovery_stops_on_a_full_disk_and_resumes_once_the_others_truncate` failed 1 of 9 runs on two busy cores: the
node copied all 100 segments. The limit counted only the files that the writer had opened, while up to 64 MiB waited in its queue. It now counts
the queued segments too, as the limit on bytes already did, and the test allows 52 segments instead of 139.
