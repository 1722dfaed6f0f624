# A full page disk stays full after `UNPIN`

**Open.** It was [a tester's lead](leads/tester-fixes.md). A pin fills a disk of 160 MiB that holds 32 MiB of data. After `UNPIN` the node stays `failed`,
with about 145 MiB of runs. Without the pin, that disk suffices.

**Cause.** Not confirmed in the code. The node has the new horizon, so the merge that would free space probably has no room for its output.
There is a second form, with 1 MiB of data and 300 MiB more history than the disk holds: the node's horizon stays at the pin, probably
because the record that raises it is behind the blocked ingest. With little data and a small backlog, the node recovers.

**Fix.** None was tried.

**Test.** `tests/bugs/open/unpin_leaves_full_disk_failed.py`.
It shows the first form, and waits 8 s.
