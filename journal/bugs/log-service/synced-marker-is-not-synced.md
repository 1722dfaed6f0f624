# After a power loss, damage to 2 s of writes looked like a torn write

A review of the project's caveats found it. Such a disk counts as old instead of lost, so with a second bad disk and no observer the log does not refuse.

**Cause.** The file `synced` was never synced, so only the manifest's position, saved every 2 s, was sure to outlive a power loss.

**Fix.** A thread syncs it every 20 ms while the log grows. After a sync that took over 1 ms, it pauses 20 times as long, up to 2 s.

**Cost.** Up to 50 small syncs a second, for which no commit waits. The effect on latency was not measured.

**Test.** `tests/bugs/fixed/synced_marker_is_not_synced.py` checks the sync. No power was cut.

**What remains.** That interval. [No form with one sync is exact](../../design/lost-log-records.md): a last batch that was synced and then damaged has the bytes of one that was torn,
and one power loss can tear all three disks. Only a second sync before each acknowledgement tells them apart.
