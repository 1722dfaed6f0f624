# Large commits deposed each primary in turn

A tester found it with eight commits of 65,536 one-byte writes: every round of resends caused a failover, and none settled.

**Cause.** Each write, and each run of a fold, scanned the page's runs from the start. The driver also evaluated the whole inbox without yielding,
on the thread that sends the log writer's heartbeats.

**Fix.** `Patch::fold` resumes its scan while the runs ascend. After 64 writes to a page, a commit's working set splits it into regions, as the overlay
does. The driver leaves the commits after the first 65,536 operations in the inbox, and sends and yields first.

**Tests.** `driver_lets_other_tasks_run_between_large_commits`, `a_split_working_set_lists_the_same_patch_as_plain_writes`, and
`tests/bugs/fixed/batch_commits_depose_primary.py`.

**Cost.** Not measured: two counters for each commit. One commit is still evaluated without a yield.
