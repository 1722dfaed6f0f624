# Slow syncs on log nodes

Found: [slow syncs prevent every election](../bugs/log-service/slow-sync-prevents-election.md). Releases 0.3.0 and 0.4.0 have the same limits.

**Held, in each release.** An established leader kept its term for 12 s each at 300 ms and 1 s per sync, and confirmed 40 of 40 and
12 of 12 sequential commits (the latter with `TIMEOUT 10000`). All 9 stalled elections whose delay was then removed finished.

**Not tried.** Unequal latencies between nodes, slow writes or renames, slow syncs under heavy load, and slow disks on page nodes.
