# A dropped queue discards the transactions that missed the cache

**Found by** the tester of handles. It breaks "Dropping the future does not withdraw the transaction", and makes a result depend on the cache.

**How it showed.** On a real cluster, a program submitted 20 updates, dropped their futures and then the `WriterQueue`.
All 20 committed with a warm cache and none with a cold one, in 3 runs each.

**Cause.** `run_writer` returns at `Message::Stop` while `fetcher` still holds jobs. The fetcher then drops them.

**Test.** `dropped_queue_commits_a_transaction_that_missed_the_cache`, which is expected to fail.
