# A merge without space stopped ingest silently

**Found by** the page service's tester. With 40 MiB free, the durable LSN stopped at 64 runs while the node was `running`.

**Cause.** Both mergers retried the largest merge that was due, and only a failed flush changed the state.

**Fix.** For 10 s after a failure, only merges of at most half the size start. A node whose ingest waits for failing merges reports `failed`. The first attempt still stalled, because the pause that reserves space for a collection also waited for one that could not fit.

**Test.** `tests/bugs/fixed/failed_merge_stops_ingest_silently.py`.

**Cost.** Not measured.
