# Two log tests assume that background work is timely

A developer saw each fail once, in one run beside two builds and the bug scripts. Neither failed again in about 350 runs.

- **`an_export_has_every_kept_outcome_through_its_lsn_despite_restarts`** allowed no dated id before the export's last discontinuity.
  But an export can send a recent file, and resume on a node that has forgotten the next. It then has more ids than required.
  `an_export_resumes_after_its_next_recent_file_is_forgotten` arranges that, and failed the same assertion in 3 of 3 runs.
  The check now expects exactly the undated ids and those of each interval that was sent.
- **`a_node_that_is_short_of_disk_stops_growing_while_the_others_commit`** took its baseline from the low node's files, and allowed 10 more for entries that were
  accepted but unwritten. Nothing bounds those while that node's disk stalls. This cause is from reading only.
  The baseline is now a node that has written them all, which was at most 1 segment ahead in about 220 samples, and the allowance is 5.

**Review,** from reading, by a tester who wrote neither change: both are as strict.

- The export's check is still an equality. It requires every id that it did, and the forgotten times must cover the same ids.
  It newly accepts only the whole contents of an interval that was sent.
- The disk test's limit is lower than before unless node 2 starts over 5 segments ahead. A node that kept growing would gain 20, and fail.
