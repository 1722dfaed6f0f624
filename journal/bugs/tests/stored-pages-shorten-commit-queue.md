# Writing the stored pages shortened the primary's queue for the workload

`bench::checks_pages_that_it_has_stored_and_rewrites` failed twice beside other tests, once with 179 of 317 commits acknowledged. Its workload has a timeout of 60 s,
so a slow log disk should only delay it.

The primary bounds a commit's wait for the log by half of the shortest timeout of the last minute. `bench` wrote the stored pages with the client library's default of 1 s,
so the bound was still 500 ms when the workload began. With `log_append_delay = ["300ms", "900ms"]`, the test's scenario had 156 commits refused with `OVERLOADED`, and none
without `stored_pages`. c48d2623 behaves the same.

The stored pages are now written with the workload's timeout, if that is longer. The test is unchanged.

After the change, that scenario had no refusal, nor did one with delays of up to 1.5 s, which had had 286.

**Since undone.** Commits with a long timeout now [wait in the primary](../../design/commit-queue.md), so `bench` writes the stored pages with the default timeout again.
