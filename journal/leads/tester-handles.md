# The Rust interfaces of the client, the embedding library and SQLite

**Found:** [a dropped queue](../bugs/sqlite/dropped-queue-discards-misses.md), [temporary tables](../bugs/sqlite/failed-queued-commit-keeps-temporary-changes.md),
[`page_count`](../bugs/compute/embedded-page-count-exceeds-cluster.md) and [the largest timeout](../bugs/compute/largest-embedded-timeout-panics.md).

## What held, in one run each on a real cluster

- 28 calls of `Client`: empty and oversized ids and writes, numbers near 2^64, a past deadline, `Duration::MAX` and a dropped runtime.
- Embedded reads with bad ranges and short buffers, guards on all 960 frames, deadlines of up to 100 years, and calls after `shut_down`.
- `confirm_primary` on a stalled primary was false after 6 of 6 takeovers, 4 of them by a compute of the same name.
- 10 combinations of a `Database` URI and appended parameters, and a `WriterQueue` under 9 connection settings.
- A `WriterQueue` under 160 progress handlers, and 3,000 inserts of which 496 were interrupted: no result contradicted the data.

## Leads

- Seen: `Commit::resume` with an invalid operation, or with other operations than the id committed, gives `Unknown`, which no resend can settle.
  A developer repeated both, and left them: `ERR` says nothing of an earlier attempt. An id that had committed got the same `ERR` for an invalid operation as one that had not,
  so a definite failure could cause a second payment. A resume with the first attempt's operations returned its LSN. For an unused id, one with a failing check returned `Conflict`.
- Seen: `consistency=latest`, appended to the URI of a `Database` with `lsn`, still reads at `lsn`. An appended `role=primary` overrides its `mode=ro`.
- Seen: `list_pins` after `shut_down` gives `Timeout`, not `Unavailable`.
- Not run: TLS, address changes, restores, and `commit_after` and chains under faults.
