# Old log disks start a new history while the last witness is down

**Open for snapshots of a disk.** The list of [contradictions](../../design/contradictions.md) has it as CON6. Every directory but one page node's was copied back without
`mark-restored`, and that node stayed down. The log served without an acknowledged commit, although it must refuse past the failure budget.

**Cause.** A restarted majority waited for one copy of each shard, and that copy was as old as the log.

**Fix for copied files.** Each manifest holds its own file's creation time, which `cp`, `tar` and `rsync` cannot keep. If two log disks are copies or lost,
recovery waits for every page node. A cluster that restarts on its own disks waits as before.

**Cost.** After a move of two log directories at once, a dead page node needs `skip-page-nodes`.

**Test.** `recovery_of_copied_disks_waits_for_every_page_copy` fails without the fix. The script's first form is now its `--copy`.

**Why the rest cannot be fixed.** A snapshot of a disk keeps creation times, and a manifest of 0.3.0 has none. The live nodes then have exactly the state of a cluster that
lost power before the commit, and lost one page node. That is within the failure budget and must serve. The same holds if only a compute saw the commit, or nothing did.
`tests/bugs/open/old_log_disks_start_new_history.py` shows it with renamed directories.
