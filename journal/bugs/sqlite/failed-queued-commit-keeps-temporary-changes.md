# A failed queued commit keeps its changes to temporary tables

**Found by** the tester of handles. It breaks "After any other error, it did not commit".

**How it showed.** On a real cluster, a queued function moved two rows from a temporary table to the database during a takeover, and got `ReadOnly`.
Both tables were then empty, in 2 of 2 runs, so a retry moves nothing. A plain connection kept the temporary rows.

**Cause.** The queue runs SQLite's `COMMIT`, which commits the temporary database, before it sends the group. `release_lock` forgets only the main file's changes.
`porthold_execute` gives such a script a commit of its own.

**Fix.** If the function has written any database but `main`, the queue sends the open group and waits for it inside the commit of the main file,
which SQLite completes first. An error rolls back the other databases. If the function only read `main`, the wait comes before `COMMIT`,
so a temporary or attached table keeps no copy of a lost commit either. The retry on a real cluster now moves the rows.

**Cost.** Such a transaction holds the queue for one round trip to the log. Other functions pay for one check of each database's state. Neither was measured.
After `Unknown`, the temporary changes are rolled back although the main file may have committed, as on a plain connection.

**Test.** `failed_queued_commit_rolls_back_temporary_tables`.
Also `other_databases_keep_no_data_of_a_lost_commit`.
