# Whole-page writes cost the index 2,500 bytes a change

The log's tester found it: 454 MB of index for 1,400 MiB of log, where the sizing rule gave 4 MB.

**Cause.** A fold was kept whenever it was a third as long as its patches, so the index grew with the log's bytes and not with its changes.
Not counting overwritten patches would have mended only some patterns.

**Fix.** A fold must also have at most 32 bytes for each change that it replaces. That alone left up to 88 bytes a change instead of 24.
So all folds of a run now have a budget of 6 bytes for each of its changes. A run that exceeds it keeps those with the fewest bytes for each change.
Each fold starts at the run's start, so any subset is correct.

**Tests.** `index_keeps_no_copy_of_a_page_that_is_rewritten_whole`, `index_of_hot_pages_fits_the_sizing_rule`,
`reads_are_exact_when_folds_exceed_the_budget` and `tests/bugs/manual/index_memory_of_whole_pages.py`.

**Cost.** A read of a page without folds takes more patches from the log. With 40 pages of 3,000 random 100-byte writes each, in runs of 4 MiB, a change took
18 bytes instead of 55. The median uncached read took 3.2 ms instead of 0.29, in one run each on a busy machine. The index of `payments` has the same size as before.
