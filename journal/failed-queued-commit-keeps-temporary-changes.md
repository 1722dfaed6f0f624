# A failed queued commit keeps its changes to temporary tables

**Found by** the tester of handles. It breaks "After any other error, it did not commit".

**How it showed.** On a real cluster, a queued function moved two rows from a temporary table to the database during a takeover, and got `ReadOnly`.
Both tables were then empty, in 2 of 2 runs, so a retry moves nothing. A plain connection kept the temporary rows.

**Cause.** The queue runs SQLite's `COMMIT`, which commits the temporary database, before it sends the group. `release_lock` forgets only the main file's changes.
`porthold_execute` gives such a script a commit of its own.

**Test.** `failed_queued_commit_rolls_back_temporary_tables`, which is expected to fail.
