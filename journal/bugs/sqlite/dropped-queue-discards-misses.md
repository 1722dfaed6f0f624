# A dropped queue discards the transactions that missed the cache

**Found by** the tester of handles. It breaks "Dropping the future does not withdraw the transaction", and makes a result depend on the cache.

**How it showed.** On a real cluster, a program submitted 20 updates, dropped their futures and then the `WriterQueue`.
All 20 committed with a warm cache and none with a cold one, in 3 runs each.

**Cause.** `run_writer` returns at `Message::Stop` while `fetcher` still holds jobs. The fetcher then drops them.

**Fix.** The queue and each job of `execute` share a `StopGuard`, and the last of them to be dropped sends `Stop`. On a real cluster, 20 of 20 now commit.
The jobs of `porthold_execute` hold none: one that outlives its caller has been cancelled, and must not delay a close.
A function that owned the last `Arc` of its queue made the writer join itself, or deadlocked the committer. Such a drop no longer waits.

**Cost.** A drop can wait for a fetch until the transaction's timeout, and then for its commit.

**Test.** `dropped_queue_commits_a_transaction_that_missed_the_cache`.
`transaction_can_own_the_last_reference_to_its_queue` hangs without the fix.
