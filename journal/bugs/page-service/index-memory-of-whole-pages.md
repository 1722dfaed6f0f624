# Whole-page writes cost the index 2,500 bytes a change

The log's tester found it: 454 MB of index for 1,400 MiB of log, where the sizing rule gave 4 MB.

**Cause.** A fold was kept whenever it was a third as long as its patches, so the index grew with the log's bytes and not with its changes.
Not counting overwritten patches would have mended only some patterns.

**Fix.** A fold must also have at most 32 bytes for each change that it replaces, as one that is forced after 256 changes has. With a run's last fold, a change costs at most 88 bytes.

**Test.** `index_keeps_no_copy_of_a_page_that_is_rewritten_whole`.

That still exceeded the rule of about 24 bytes, with 52 in a test. The index's memory is now [bounded whatever it holds](../../design/log-index-on-disk.md), folds included,
which `hot_pages_and_wide_discards_stay_within_the_memory_bound` checks.

**Cost.** A read of a page with a few large, partly overlapping changes reads more patches from the log. The limit is still 255 for each run. Not timed.

**A fix that was undone** (d0fea62) gave a run's folds a budget of 6 bytes a change. That met the rule, but could drop every fold. The tester of folds
changed 512 pages under 1 GB of page lag, and 106 of a cold replica's 512 reads then failed, against none without the budget. That outage is worse than the memory.
`tests/bugs/manual/hot_pages_time_out_under_lag.py` shows it. A fix must keep the folds, on disk.
