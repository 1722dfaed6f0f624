# One load state machine

All runs were on a 32-vCPU AMD EPYC VM that builds and other benchmarks kept at a load average of 40 to 120. Each run had its
own cores. Counts and goodput are meaningful, and tail latencies are not. `miss-path-cost.md` has the CPU figures.

## Problem

A plain miss ran in a slab, and every other kind (shared, rolled forward, waiting, from a stale frame, prefetched, queued or
retried) as a shared future. A load could turn from one into the other at any point. Under lag or overload, which is when cost
matters, nearly every miss was a future.

The cache also had its own adaptive fetch limit, retry budget, replay throttle and start-up gate, above clients that were getting
a window and a budget for each destination. And all shards shared one limit on waiting misses, so 20,000 four-page reads on a paused
shard got the other shards' reads refused.

## Design

- A load has three parts: a base image, the log's records and the tail's records. `poll_request` names the next request for the
  parts that it lacks, and `handle_reply` validates an answer. A stale frame is a base that is there from the start, a fragment is a
  shorter range, and waiting is what remains when the log has failed. `roll_forward` is the only code that joins the intervals.
- A source takes a tagged request, and estimates its queue. An SSD or a peer would be another image source, chosen in `request_image`.
  What it returns needs no new proof.
- A miss is a waiter on a load. Only a miss that joins another's load has a timer, because a source ends each request by its deadline.
- `Snapshot::start_read` returns a `PendingRead` that borrows nothing, so the client port looks up each page once and needs no future.
- A service with only futures goes through `porthold-routing`'s dispatcher, one for each shard. Each call is a task, so that a
  blocking or panicking one stops no other.

| Rejected without being built | Reason |
|---|---|
| Leave a cancelled miss on its load, behind a weak pointer | Clients that reconnect could grow a stuck load's list without bound |
| Count a cancelled miss until its load ends | Clients that have gone would keep out live ones |
| Cancel a queued request with its read | It needs a third method on both traits. Not cancelling made no difference to the mass restart's prototype |
| Run an adapter's futures on the reader's runtime | That runtime may stop while another reader waits for the same load |
| Start the next prefetch from the last one's completion | A service that replies at once would recurse 65,536 deep |

The costs: an embedder's runtime must keep running, its futures are no longer dropped with their read, and a service with its own
`start_fetch` gets no window from the cache. The code barely shrank, from 2,553 lines to 2,492: the state that the futures kept implicitly is now written out.

## Admission

A read is refused whole if a source that it needs expects to queue it for over half of its remaining time. Pages that are already
loading, and the log's queue for pages that need no records, do not count. Past the limit on waiting misses, only the shards that hold
an equal share of it are refused, so at most twice the limit waits.

### The start-up gate is gone

The gate let a few misses read the log while page sets were loading, and refused the others after half of their time. The window of
log reads now does the limiting, and queues the rest. A log read may use three quarters of the time, not half. A prefetch whose log
read fails no longer waits for the page service.

`python3 benchmarks/overload --no-ideals mass-restart`: 12 replicas on 4 cores, 192 MiB of lag, three alternating runs.

| Build | Queries that succeeded | Those that miss |
|---|---|---|
| 2b79ab9, with the gate | 95%, 95%, 93% | 95%, 94%, 92% |
| 97b2f54, without | 95%, 96%, 94% | 93%, 96%, 93% |

So the gate gains nothing at this scale. The second run with it had failures before the restart. A scaled-down `porthold bench mass-restart`
on 12 cores was void for both builds: the services had 3 cores and were overloaded before the restart. **Nothing was run on separate
machines**, where sets take longest to load. If they show a flood, plan the queued loads again when the sets arrive, before adding a limit.

### A queue in the client is too late a signal

The first rule stopped a commit's optional whole fetches while the page client had a queue. In the `primary-link` cell the link's own
200 ms buffer fills first, packets are lost, and connections break, all before a window of 512 binds. The cache kept fetching 500 whole
pages a second for the first 2 s. One run each of `python3 benchmarks/overload --no-ideals primary-link`:

| Rule | Whole fetches a second | Commits that succeeded |
|---|---|---|
| No optional ones while the client has a queue | 0 to 530 | 13% |
| Nor while the mean latency is over 25 ms | 30 to 140 | 50% |
| And no hot pages either | 0 to 40 | 100% |

The last rule would sustain itself, as a hot page would never be cached: fragments rose from 7,200 to 11,500 a second. So under
congestion a page is fetched whole at its 32nd miss, when its fragments have cost nearly as much. The threshold is relative to the lowest
latency, so a slow service is not taken for a congested one. That version (be4740d) got 97%, 100% and 100%. The first run had failures
before the cap, and the third took 4 s to recover.

With `--limit-factor 0.8` and `0.6`, the link cannot carry the commits even without whole pages, and only 11% and 8% succeeded.
**That is not solved.** The guess that admission was too lenient was wrong: at a factor of 0.75, refusing at 1/2, 1/8 and 1/30 of the
remaining time gave 9%, 10% and 4% (one run each, two of them with failures before the cap). Fetches that did not queue in the client took 500
to 900 ms, probably because their few connections compete with every client's on a link that drops packets.

Those runs also showed up to 400 whole fetches a second. A page's count stayed at its maximum, so after its whole fetch failed, each later
miss sent another. The count now wraps (da1119d), which a test checks. Its effect on this cell was not measured.

## Deliberate breaks

Each was made alone. The first five were also run against the simulation's fixed seeds, which caught all five.

| Break | Failed tests |
|---|---|
| A waiter takes an image that does not cover its LSN | 3 |
| Records that the base includes are applied again | 1 |
| An install omits the records replayed during the fetch | 3 |
| A fragment can be joined | 2 |
| A late reply matches the next load at its slab index | 1 |
| Growing the cache frees a reserved frame | 1 |
| Shrinking the cache zeroes a reserved frame | 1 |
| A frame above the limit is installed | 2 |
| An image that cannot be installed keeps its frame | 1 |
| A shard has no share of the waiting misses | 1 |
| The expected wait is ignored | 2 |
| A cancelled read keeps its waiters | 2 |
| A refused read sends its earlier fetches | 1 |
| The log's records are not validated | A hang |
| `Diverged` from a log read does not reach the latch | 1 |
