# The tester of the last two fixes

Compared builds with and without 48e5670 and d34d751. Found no regression and no new bug.

## What held

- 128 marked restores of imported databases, 66 of them imported by 23d1ca3, faf9f36 or c5f2325. They cover backups and raw pages, truncated logs,
  lagging disks, a kill during the copy, a disk that is damaged after its mark, a full disk, and a second restore. None waited for "an unfinished import".
- Both remedies for that wait: one disk from after the import, and three from before it.
- 14 restores whose only disk with the import was damaged after its mark. Four wait for the end of the import, where earlier builds served part of it with no interruption.
- 218 rollbacks and refused commits over two databases on SQLite 3.40.1, with paused page nodes, after a takeover, or past a retention of 1 s.
  Without d34d751, the same checker found rolled-back changes committed in 6 of 38 cases.
- 32 `WriterQueue` transactions over two databases, with paused page nodes, half of them after a takeover.

## Leads

- The three disks from before an import must be replaced while all log nodes are stopped. One that starts earlier copies the partial import, and the wait continues.
- A damaged id file removes a disk's mark. The others then wait for `mark-restored` on that disk, until it is replaced with a marked copy. Earlier builds do the same.
- If the only current disk is damaged near its start after its mark, the restore continues from the two older disks. Earlier builds do the same.
- `manual/interrupted_restore_cuts_imported_ids.py` timed out in one of two runs on a loaded machine, because one lagging node was never killed. The cause was not found.
- Not run: a restore before the rollback, and SQLite 3.55.0 without a `WriterQueue`.
