# A full page disk stayed full after `UNPIN`

**Found from** [a tester's lead](../../leads/tester-fixes.md). A pin filled a disk of 160 MiB that held 32 MiB of data. After `UNPIN` the node stayed `failed`,
with 149 MiB of runs. In a second form, with 1 MiB of data and 300 MiB more history than the disk holds, the node's horizon stayed at the pin.

**Cause.** Space for a collection was kept only once versions had expired, so under a pin flushes took it all. In the second form, the record that
raises the horizon was behind the blocked ingest.

**Fix.** A flush waits if it would take the space for folding all of the runs, and that wait makes the collection due. The rule depends only on
the files, so it holds after a restart. It replaces the pause of ingest in [catch-up-fills-disk-for-good.md](catch-up-fills-disk-for-good.md).
The indexes give only a lower bound of the folded size, so a tight disk estimates it from 512 sampled pages.
A node that cannot write takes its horizon from the log's status, after the same grace period.

**Test.** `a_disk_that_history_has_filled_is_freed_once_the_horizon_rises`, `a_memtable_whose_history_would_fill_the_disk_waits_for_the_horizon` and
`a_node_that_cannot_write_learns_a_horizon_that_it_has_not_ingested`. In `tests/bugs/manual`: `unpin_leaves_full_disk_failed.py`, and
`unpin_behind_backlog_is_not_seen.py`, which fills both copies and restarts one.

**Cost.** Under a pin, a node stops earlier by about the size of its data. On a disk that is about half full, a flush can first read up to
two blocks of each run for each sampled page. That time was not measured.

**Not covered.** A disk that already has less free space than data: one that another program or 0.3.0 has filled, or whose data alone takes
about half. It needs more space, or a rebuild. Freeing it would take a merge in place, with a new file format, which was not tried.
