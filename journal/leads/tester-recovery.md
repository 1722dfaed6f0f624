# The log's recovery after `3614bc6` and `14ffa53`

Found: [one copied disk](../bugs/restores/one-copied-disk-stops-log.md), [two read errors](../bugs/log-service/two-manifest-errors-stop-log.md), and [a restore near the limit](../bugs/restores/restore-near-limit-ignores-records.md).

## What held

Each case ran once on real processes, with one client that checked a counter after every start. A reboot is a deletion of shared memory.

| Case | Result |
|---|---|
| 4 reboots with a page copy down | Served |
| Every directory copied, then a reboot with a page copy down, twice | Served |
| One log directory copied, with all log nodes up and a page copy down | Served |
| Every directory copied, and one page directory deleted | Served, and every node became ready |
| Every directory copied, with a page copy down | Served after `skip-page-nodes`, and without it after the next reboot |
| Data of `c5f2325`, copied, with a page copy down, then 2 more reboots | Served |
| Log directories on tmpfs, or in an overlay's lower layer, 3 starts each | Served |
| Old copies with the last witness down, 3 starts of 10 s | Refused each time |
| 6 restores of one copy, with one restart record kept and a page copy down | Each continued a whole gap higher |
| Every sync of `synced` delayed by 4 s | About 1,600 commits, the slowest in 19 ms |

## Leads

Both also occur before these commits.

- Fixed: [a log on ramfs counted as full](../bugs/cache/ramfs-counts-as-full.md).
- With no free descriptor on all three log nodes, `LATEST` timed out for 30 s in 1 of 12 runs on each build, right after a commit succeeded. It may need a new connection.
  One earlier run failed at the same read after as long, and its reply was not recorded.

## Not run

A real power loss, XFS, Btrfs, NFS, a disk that is slow for every file, and random faults under concurrent load.
