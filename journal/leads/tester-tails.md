# Restored tails, reloaded disks, large entries and SQLite's computes

This covers `f4b14ba`, `2d86b5a`, `f88d1eb` and `a4172c7`.

## What held

- Restores of three disks, and of one disk to all nodes, after a kill or a clean stop: 4 variants with RESP and 4 with SQLite. The RESP ones checked a pin, resends, export and import.
  With three disks, no token was refused. `CHECKLSN` on a page that an unconfirmed tail had discarded got `TOOOLD` once.
- 12 starts of one to three log nodes with 1.5 s of `EIO` from `read`, `openat` or `fdatasync`. Each was ready within 1 s of the fault's end, with every commit.
- 128 SQLite commits of 0.1 to 45 MB on two shards, with 37 kills, stops and pauses. Both page copies then had the expected rows.

## Leads

- A permanent error from opening a segment, such as `ELOOP`, now leaves a log node `loading` instead of `failed`.
- By the code, a log node that waits on a lost disk can adopt a directory that is still being copied back.
- Not run: gaps near 2^53, disks copied at different times under load, marks of 0.3.0, and the memory of log nodes.
