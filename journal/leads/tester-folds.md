# Leads of the tester of folds

## What held

Page disks were filled under two pins, with whole pages, partial writes and discards. The older pin was then removed, and the node was killed as soon as it
had a run of version 4. In 56 such trials, every read that was answered matched a model in bytes and `page_lsn`: 2,048 pages, at the newer pin and at the end.
In a few, the node had already merged that run.

| After the kill | Trials | Result |
|---|---|---|
| A restart | 5 | Serves alone |
| One or all later runs removed | 11 | Recovers |
| One removed, and the other copy down | 5 | Recovers or refuses |
| A later block, or the run's own index, damaged | 10 | Recovers |
| A later block damaged, and the disk kept full | 3 | Serves, is `failed`, and catches up once it has space |
| The other copy emptied, in 6 with another kill | 11 | Rebuilds |
| An export at the pin, and its import | 5 | Exact |
| A restore of an older log, in 3 with the later runs removed | 6 | `failed`, keeps its runs, and recovers once emptied |

With three copies, one that was down for a restore, 1,100 epochs and a truncation became `running` in 2 of 2 runs.

## Not tried, or not settled

- Whether the log had forgotten that copy's epoch was not checked. Such a copy [can become `failed`](../bugs/page-service/forgotten-epoch-fails-page-copy.md) instead of rebuilding.
- After a rewrite, the oldest run's `folded_bytes` is small, so `choose_merge` may retry a collection that does not fit every 10 s.
- Damage to a run of version 4 while the node runs, several shards, `fill_seed`, and both copies full.
- `SIGTERM` during a long `collect_in_steps`, which holds the flush lock.
- Pages with under 256 scattered changes in each run of the index can lack folds even with no budget. Their reads under lag were not timed.
- Requests of the largest argument count were only read in the code.
