# Replay, freshness and failover

Figures are from `TOKIO_WORKER_THREADS=4 cargo bench -p porthold-compute`, with no network, on a 32-core
AMD EPYC VM that other jobs kept at a load average of 18 to 24.

## Replay

One routine applies a replica's stream and the primary's own acknowledged batches. It validates about 512
changes, applies them and publishes the last whole record. After any error the visible LSN is
still a record's end. A stream error resubscribes. A third error at one LSN, a truncated position or a
partly applied record skips to the log's end instead, which costs cached pages and never correctness.

The benchmark is the worst case: all four pages of every commit are resident, among 100,000.

| Cache | Catch-up, thousands of commits/s | Cores at 30,000 commits/s |
|---|---|---|
| Global-floor map | 341, 261, 337 | 0.37, 0.70, 0.44 |
| Window index, before replay prefetched page contents | 399 | 0.50 |

Both miss the targets of 1 million/s and 0.2 core. In the catch-up profile with the window index, about
45% of the samples were the copy that saves a page's old bytes, which points to a DRAM miss for each page.
The record checksum was under 3%. So the remaining cost is in the cache, not in decoding. The paced figure
includes the benchmark's own pacing thread, and the cache's first touch of its memory.

## Freshness

`LATEST` reads join the next status request, never one already sent. One request is in flight at a time,
so a read waits 1.5 round trips on average. 512 closed-loop clients made 114,000 to 128,000 snapshots/s
against a 1 ms timer, at 1.0 us of CPU each on one thread and 3.3 to 3.5 us on four. Each waiting read has
a Tokio timer. Removing it would need the monitor to track deadlines, and was not tried.

A `MIN` snapshot takes 40 ns, most of it the clock. A flag cleared by a timer would be cheaper and wrong:
a process that resumes after a pause serves reads before its timers run.

Keeping only the newest confirmation does not work either. A replica that is always one second behind
never reaches the newest end, and would go stale. So unreached ends wait in a short queue.

A stale `MIN` read falls back to the `LATEST` path instead of failing at once. After a pause it then gets
a fresh answer in one round trip. On a replica that is cut off it fails at its deadline.

## The horizon

The first version capped a replica's horizon at its own visible LSN. A test stopped replay for 100 s, and
the replica answered from its cache at an LSN that the page service had collected, so a wipe would have
changed the result. A replica now takes the horizon from the log's status too, uncapped.

The horizon follows the last commit, not the log's end. Otherwise each retention record would cause another
a minute later, and an idle log would grow forever. Replicas keep the samples of time and LSN too, since
failovers less than a minute apart would otherwise stop the horizon.

## Failover

A promotion whose reply is lost may have fenced the old primary. The compute therefore retries for as long
as the log names it as the last writer. For the same reason a promoted replica that restarts takes the log
back. A candidate that has never seen a writer waits ten times as long, so that it does not race the
configured primary when a whole cluster starts.

## What replay costs

Two runs of `fleet-cache` at different query rates suggested that a replica costs half a core before it answers any query: 16 us a commit, where applying takes 2.
I planned larger batches and a cheaper stream, and measured replay by itself first. These are of 0.4.0, on a busy Intel machine: seven replicas with warm caches of 2 GiB, beside 30,000 commits/s.

| Queries/s on each | Cores of a child | Of a relay | Context switches a second, of a child |
|---|---|---|---|
| 100 | 0.095 to 0.101 | 0.146 to 0.164 | 1,200 to 1,300 |
| 15,000 | 0.80 to 0.81 | 0.83 to 0.86 | 19,000 |

So replay takes 3.2 us a commit, and 5 on a relay. About half of that is applying. The half core was the intercept of a straight line through a concave curve:
at moderate rates nearly every step wakes a worker, and at higher ones they share wake-ups. Two replicas with 15,000 queries/s and only 100 commits/s still took 0.75 to 0.80 core each.

Batches of 4 ms instead of 2 could save at most 0.025 core, and would double the age of a snapshot, so the interval stays. What changed is that
[a read that waits ends the batching](latest-reads.md).
