# Copies of a lost history let a restored log truncate

**Found by** the page service's tester. With every copy `failed` after a restore, the log truncated the records that the page backups needed.

**Cause.** A node reported the end of its runs whatever their history, and the log used only the LSN.

**Fix.** A node reports LSN 0 until it has compared its runs with the log, and while they differ. It still sends their position as an observation, which the log needs to detect old disks. The log also counts a node whose position its lineage contradicts as 0. That check alone is not enough, since it cannot judge a position past its own end.

**Test.** `tests/bugs/fixed/failed_copy_lets_log_truncate.py`.

**Cost.** The log grows until a copy of another history is emptied or replaced.
