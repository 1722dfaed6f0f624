# The tester of snapshots

## What held

On `db1cf38`, in a review of `8633a09`, `bca356b` and `c0129da`:

- 12 random runs began with a truncated log, with or without an import. They restored it with lagging disks and kills during the copy, or restored or rebuilt a disk with 0 to 1,040 MiB free.
  Every resend returned its first LSN, and the balances matched. With no free byte, the node failed until a restart with free space, as before these commits.
- In two more, the source of the snapshot was lost and replaced with an older disk. The lost commits ran again, once. Before `bca356b`, both runs confirmed them without effect.
- Five starts had one damaged disk with a mark. Three served. With a mark by mistake, all nodes stayed `loading` until that disk was deleted, which is a cost of `8633a09`.
- `mark-restored` ran on 20 kinds of directory, with links, a FIFO, 3,000 extra files, another owner and read-only mounts. None made it hang.
  It now fails on an unreadable parent directory, or an unreadable directory inside `data`, since it cannot sync them.

It found [a cut inside an import](../bugs/backups/interrupted-restore-cuts-imported-ids.md), [a partial import that serves](../bugs/backups/interrupted-restore-serves-partial-import.md) and [a damaged disk of 0.3.0](../bugs/restores/old-damaged-disk-fails-log.md).

## Leads

- Without a run: a cut of id files that are over 5 million ids ahead of the checkpoint. The remaining file keeps a later `earlier_age`, so an export at a pin may expire later ids.
- Without a run: a real power loss after `mark-restored`, and a directory of many GB.
