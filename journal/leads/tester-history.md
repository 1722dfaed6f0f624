# Recorded histories: what held, and open leads (c5f2325)

## Held

Nine runs of `history_load.py` with 70 s of faults each: 870,469 commit outcomes and 4,634,226 slices checked, and no violation.
`discard_rate` was 0.1 to 0.25. In all: 47 old disks, 11 rounds of `SIGHUP` with no edit, and 102 promotions. No fault was planted in these records.

| Runs | Added to the recorded load |
|---|---|
| 3 | Old log and page disks (35), kills, promotions and cache clears |
| 2 | 4.57 million unrecorded small commits, about 32,000 a second, under the mixed faults |
| 3 | 385,788 unrecorded whole-page writes (1 GB a run) beside the model's pages, with old and wiped disks |
| 1 | 35 moves of a log or page node to an unused port of the same host, each followed by `SIGHUP` |

## Earlier leads

Read, and plausible by the code, but not run:

- porthold-log/src/commit_ids/recorder.rs: `first_undated_at` restarts with the process, and `is_id_budget_full` is set only by a maintenance step.
- porthold-compute/src/commit.rs, `QueuedCommit::wait`: a resend whose read failed has 2 ms for its lookup.
- porthold-log/src/storage/manifest.rs: `EIO` on the manifest ends the start.

## Not tried

- Computes left running across a restore, the 24-hour expiry of ids, and computes that change addresses.
- Every lead of history.md, log.md, commits.md and cache.md that this file does not name.
- From reading: commit_ids/archive.rs skips ids at or below `archived_lsn`. An import target with 32 MiB of log and no outcome (pins only) might not archive a backup's oldest undated ids.

## Tried: id files ahead of the durable log (log.md)

Not shown, and not ruled out. `strace` delayed `pwrite64` of a follower's `log-writer` thread during a deposit and 34 MiB of commits. That disk
was marked with two older ones and made the leader. In 3 of 3 runs the deposit was lost with the restore, and its resend ran once, which is right.
The follower had a new file with "id" in its name, but its manifest was not inspected. Next: keep that node a follower and pause each other
node in turn, so that a new primary loads its ids from it.
