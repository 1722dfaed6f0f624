# A backup keeps only the latest time of its forgotten ids

**Open.** It was left by [the fix for a running database](shared-wrong-clock-expires-ids.md). One UUIDv7 commits while every clock is a day ahead, and
6.5 million commits follow on correct clocks. The source then accepts a new UUIDv7, but a database that imports its backup answers `EXPIRED`.

**Cause.** The log keeps ranges of forgotten seconds, but exports only their maximum, which stands for every earlier time.

**Fix.** None was tried. The backup's format would have to carry the ranges.

**Test.** `tests/bugs/open/backup_keeps_latest_forgotten_time.py`.
With 4.3 million commits it does not show, since the log keeps over 5 million ids.
