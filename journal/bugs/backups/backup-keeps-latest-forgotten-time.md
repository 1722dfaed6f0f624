# A backup kept only the latest time of its forgotten ids

It was left by [the fix for a running database](../commit-ids/shared-wrong-clock-expires-ids.md). One UUIDv7 committed while every clock was a day ahead, and
6.5 million commits followed on correct clocks. The source then accepted a new UUIDv7, but a database that imported its backup answered `EXPIRED`.

**Cause.** The log kept ranges of forgotten seconds, but exported only their maximum, which stands for every earlier time.

**Fix.** Each exported batch that may follow forgotten ids carries the ranges, in a record of the new kind 8, and the importing log saves them.
An export at an old pin removes the times after that pin's greatest. A backup of 0.3.0 still has only the maximum.

**Tests.** The three tests of `id_backups` in `porthold-log` fail without the fix. The script is `tests/bugs/manual/backup_keeps_latest_forgotten_time.py`.

**Cost.** A record kind, within version 3 of the backup and version 4 of the log's manifest, and up to 513 bytes for each batch of 1.25 MiB.
