# Tests of the fixes for ids, merges, cache resizing and sessions

Tested on 8625bb4.

**Found.** `commit_window_refuses_steady_load`: with a log delay of about 200 ms, the Rust client refuses a load that it sustained before 22d53b5.

**Held.**

- 3.0 million page reads matched a model, over 108 kills and pauses: 3,600 cache resizes (also with shared memory full), page disks of
  200 and 600 MiB, and two rebuilds of a third copy.
- A shrink and growth of the cache while a warm restart waits for the log, also with a kill between: 8 runs.
- About 1,100 ids of six kinds in each of two runs, one from 0.3.0 data and one with a 20 MB budget. None ran twice after 6 million or more
  other commits, a restart, the wipe of each log node in turn, or an import. A newer `SINCE` was tried only where the id is promised to be kept.
- 200,000 discards, on 70,305 sampled pages, after a restart and after an import.
- 100 MiB of data on a disk of 480 MiB: overwrites, a queue that discards, and a catch-up of 700 MiB.
- 25,000 untagged requests with a lost `SESSION` token, from the start of a restored cluster: none was accepted.
- Cancelled Rust commits through a failover: the balance equalled the 15,524 successes. A paused shard delayed no other commit at 7,000 a second.

**Leads.**

- A pin that fills a page disk (beyond the documented size) leaves it `failed` 90 s after `UNPIN`: 452 MiB stored for 100 MiB of data.
  It keeps writing about 26 MiB/s of failing flushes. The record that raises the horizon is probably behind the blocked ingest.
- `serve_commit_ids` now reads the oldest id files without pinning them. From the code, their removal causes only a retry.
- `SESSION` accepts a token past the log's end.
- Not run: tagged `SESSION` requests, a Rust session or open commit across a restore, prewarm, wrong clocks, and the expiry of ids after 24 hours.
