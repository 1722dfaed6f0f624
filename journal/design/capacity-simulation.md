# Whole computes against links of limited capacity

## The problem

The routing simulation runs the dispatcher alone, with a copy of the cache's admission rule, and the log's queue had tests of its own with no reader beside it.
Nothing ran the rules together in virtual time. `porthold-sim/tests/capacity` now runs a real primary and three replicas, at 1,000 commits and 1,000 four-page
queries a second, through two links that are unbounded queues in order of arrival. Every query's answer is checked. Figures are from seed 1.

Its first run found two faults. Both are in the seconds after a limit begins: the steady states were fine, which is what the earlier tests measured.

## Optional fetches were an open loop

The primary sends up to 500 whole fetches a second while the *average* latency is low. On a slow link the replies that would raise the average are late too, so it queued
about 7 s of the link before it noticed. The age of one whole fetch in flight now counts as a latency.

| The link carries 80% of the commits' fragments | Commits that succeed |
|---|---|
| The average alone | 0.7% in the first 4 s, and 11% in the next 4 |
| With the age of a fetch in flight | 77% from the second to the tenth second, with no timeout |

Rejected on paper: a fixed limit on whole fetches in flight, since eight pages in each round trip would still take most of such a link; and the time since any reply,
which each late reply resets.

## The log's rate was remembered for too long

The rate decayed only while the log was busy, with a time constant of 1 s so that a stall would not lower it much. After a drop it took seconds to fall, and commits were admitted only to time out.
A stall was already covered by the grace, and each acknowledged batch is an average by itself: the log took all the bytes ahead of it during its wait.

| Commits that succeed, and that time out, when the link carries | 25% of the demand | 50% |
|---|---|---|
| The moving average | 13.8%, 4.8% | 42.9%, 4.7% |
| The oldest record's age, times the queue's growth since then | 23.2%, 0.2% | 48.9%, 0 |
| The last acknowledged batch's rate (chosen) | 23.9%, 0 | 49.9%, 0 |

The second (dc5fd7c) also refuses a lone commit behind a long stall, such as a change of leader, which two tests caught.

## Deliberate breaks

After the window was rewritten, each rule of fetches and admission was broken alone. One build held all the breaks, and a variable chose among them.
They ran against this simulation, the routing simulation, the compute's `admission` tests and the model of a worker's rounds in `queue_delay.rs`, all in virtual time.

| Rule | Caught breaks. Those marked † first survived, and got a scenario |
|---|---|
| Window | None; commits or prefetches with the reads' target; no share of the base in the target; no hold; no drain; no resumption; a rate from the count alone; no doubling; no square root; a refusal cuts nothing, or stops no doubling |
| Base latency | It never falls; no steps; steps without a jump, without stability or after a drain; a drain adopts nothing, or its last reply; reordering, overtaken replies or the client's own stall † count as a queue |
| Choice | Nothing is slow; errors or overdue requests are no samples; no probes; always or never spill; no affinity; no turns; lag ignored in the rank, or altogether |
| Attempts | No hedges; unbounded hedges or retries; no validation; `OVERLOADED` is final; silence moves nothing; a disconnect frees no slot; a wait for an LSN takes one |
| Queue | No priority; late requests are sent; the estimate is zero, starts at once, or counts a stall |
| The cache's admission | None; any queue refuses; the log's queue is ignored; no overload is standing, or every one †; later misses yield too |
| Whole pages for commits | Congestion is ignored, or only for reused pages †; a fetch in flight does not count |
| The log's queue | It never refuses; no grace, or a fixed one; no bound from the shortest timeout, or a fixed one; the rate ignores preceding bytes; subscribers are ignored; their lag alone † or slow appends alone suffice |
| A worker's processor | It never refuses; no standing wait; a constant one |

Two breaks are not caught. The estimate of reordering did not fall during a drain: without that rule 16 seeds gave the same results, so it was deleted.
And a new request may take a free slot while a higher priority queues, which matters only until its own queue forms.

## Not solved

- A light client is cut too deeply. At 50 requests a second, when both copies suddenly take up to 250 ms with jitter, five of twelve runs failed 5 to 42 requests.
  The tests go down to 200 a second. A floor on the rate would let a large fleet fill a link.
- A link with 90% of the demand for 2 s refused 3% of the queries, although their queue was short on average. The test of a short overload asserts a share, not that none fails.
