# Deliberate breaks of the invariants

A suite that has never failed proves little. Each break below was made alone, in a scratch copy, and
the tests were run. None was committed. The invariants are numbered as in `docs/architecture.md`.

"Simulation" is a violation in the 1,500 fixed seeds. "Other tests" is how many other tests of
the cache, the compute and the forced-order suite failed. Rows marked † were counted before
roll-forward existed, and each that the simulation caught was repeated and caught afterwards.

## Cache and compute

| Invariant | Break | Simulation | Other tests |
|---|---|---|---|
| 1 | Replay applies only the first page of a commit † | Wrong `page_lsn` | 5 |
| 1 | Changes carry an LSN one below their record's end † | Wrong `page_lsn` | 6 |
| 2 | A hit ignores `page_lsn <= L` † | Wrong `page_lsn` | 23 |
| 2 | A page guard ignores `page_lsn <= L` † | Wrong `page_lsn` | 5 |
| 2 | A read that shares a fetch ignores the image's `through_lsn` † | Wrong `page_lsn` | 2 |
| 2 | A surviving image is the base of a read below its `page_lsn` | A hang | The cache's tests hang |
| 2 | A frame above the survivors' LSN counts as a survivor | Wrong bytes, only with records that are not idempotent | 0 |
| 3 | `apply` publishes its last change's LSN † | A panic | 8 |
| 3 | A skip leaves resident frames current † | Wrong `page_lsn` | 6 |
| 3 | Replay of a discard leaves resident frames † | Wrong bytes | 5 |
| 3 | Replay does not mark a survivor as changed | Wrong `page_lsn` | 0 |
| 4 | Eviction from the LRU map does not raise the floor † | Wrong `page_lsn` | 7 |
| 4 | Dropping discard ranges does not raise the floor † | Wrong `page_lsn` | 1 |
| 4 | A skip does not raise the bounds † | Wrong `page_lsn` | 6 |
| 4 | The window index ignores its floor | Wrong bytes | 9 |
| 4 | The window index rounds LSNs down | Wrong `page_lsn` | 6 |
| 4 | An overfull bucket drops its newer half too | Not caught | 1 |
| 4 | Page sets are loaded without their discards | Wrong `page_lsn` | 1 |
| 5 | An install omits the records replayed during the fetch † | Wrong `page_lsn` | 15 |
| 5 | An install trusts a tail that has lost records † | Wrong `page_lsn` | 10 |
| 6 | An image of another page is accepted † | Wrong bytes | 0 |
| 6 | An image below `not_modified_since` is accepted † | Wrong `page_lsn` | 0 |
| 6 | A gap in the commit ids is taken for no commits † | An id committed twice | 1 |
| 6 | Log records that start too late are accepted | Wrong bytes | 0 |
| 6 | A truncated log is taken for no changes | Wrong `page_lsn` | 2 |
| 6 | Survivors are made current without page sets | Wrong bytes | 1 |
| 6 | A page set that ends too early is accepted | Wrong `page_lsn` | 0 |
| 6 | A surviving frame's checksum is ignored | Wrong bytes | 1 |
| 6 | Survivors in a discarded range are kept | Wrong `page_lsn` | 1 |
| 6 | Catch-up work continues after a newer skip | A failed assertion | 0 |
| 7 | A fenced primary acknowledges its commits in flight † | An acknowledged commit is not in the log | 5 |
| 7 | A conflict does not wait for the changes that caused it † | A conflict at an LSN that is stale or not durable | 4 |
| 7 | A conflict is reported without confirming the epoch † | A conflict at an LSN that is stale or not durable | 1 |
| 7 | The overlay drops changes before they are durable † | Wrong bytes | 4 |
| 8 | A new primary writes without replaying to its epoch † | Wrong bytes | 43 |
| 8 | A new primary skips the ids committed during its promotion † | An id committed twice | 1 |
| 9 | `LATEST` uses the last known end † | `LATEST` misses a commit | 8 |
| 9 | `LATEST` shares a request that was sent before it † | `LATEST` misses a commit | 2 |
| 9 | A compute starts without skipping to the log's end † | Not caught | 3 |
| 9 | `MIN` ignores staleness † | `MIN` is too stale | 3 |
| 10 | A hit ignores the horizon † | A read below the horizon | 2 |
| 10 | The horizon ignores pins † | The horizon passes a pin | 3 |
| 11 | A read that shares a fetch ignores its deadline † | A missed deadline | 0 |
| 11 | The commit queue has no bound † | Not caught | 2 |
| 11 | A cancelled fetch keeps its slot † | A leaked slot | 0 |

## Histories and outcomes

These ran against the simulation alone, after it gained restores, late first attempts and the three kinds of id,
and grew to 2,000 seeds. That changed what every seed draws, and the table above was not repeated.

| Invariant | Break | Simulation | A failing seed |
|---|---|---|---|
| 12 | A saved cache is not compared with the lineage | Wrong bytes | 1 |
| 12 | A saved cache may be above the log's end | Wrong bytes | 47 |
| 12 | A compute ignores `Diverged` | It never stops | 1 |
| 13 | A conflict appends no record | A conflict that the log lacks | 5 |
| 13 | A new primary loads no conflicts | Two outcomes | 5 |
| 13 | The result of the search of the log is ignored | Two outcomes | 1 |
| 13 | A search that ends below the forgotten ids is accepted | Two outcomes | 30 |
| 13 | A new primary does not search for the ids that it never loaded | Two outcomes | 199 |
| 13 | A deposed primary uses an outcome that its successor wrote | A panic | 653 |
| 13 | `forgotten_age` is ignored | Two outcomes | 6 |
| 13 | An id exactly as old as `forgotten_age` runs | Two outcomes | 30 |
| 13 | A new primary ignores the log's `forgotten_age` | Two outcomes | 141 |
| 13 | `forgotten_age` is the last age, not the greatest | Two outcomes | 6 |
| 13 | `since` is ignored | Two outcomes | 6 |
| 13 | `since` expires one byte early | `EXPIRED` without cause | 5 |
| 13 | A UUIDv7 expires one second early | `EXPIRED` without cause | 30 |
| 13 | The age is checked before the id is looked up | `EXPIRED` for a remembered id | 7 |
| 13 | A full id budget refuses dated ids | A refusal without cause | 0 |
| 13 | A full id budget refuses a resend | A refusal without cause | 11 |
| 13 | The id budget is ignored | An undated id past the budget | 0 |

The first break passed all 2,000 seeds at first. A saved cache seldom met a log that had already grown past it,
because the node that would extend the log was as late as the others. Holding a node back until the log reaches its old end
gave 3 failing seeds. Runs whose only fault is the restore, about one in eleven, gave 31.

The deposed primary's panic was a real bug, which the new workload found in one of its first 2,000 seeds. The old
workload gave every id `since` whenever ids could be forgotten, so it never searched the log.

## Services

The simulation does not run these crates.

| Invariant | Break | Caught by |
|---|---|---|
| 6 | The page client ignores a reply's checksum | `never_returns_a_late_duplicate_or_damaged_reply` |
| 8 | The log's sequencer accepts an append from an earlier epoch | `accepts_only_new_bytes_at_the_end_in_the_current_epoch` only. No test of the whole service failed |
| 9 | A leader answers a status request from its own state, without ReadIndex | `a_leader_without_a_majority_answers_no_status` and two others |
| 10 | Collection drops a page's newest version below the horizon | `serves_every_retained_version_of_the_model`, `keeps_a_pinned_lsn_across_a_restart_and_refuses_an_expired_one` |
| 10 | A page node serves a read below its horizon | The same two, and `disk_use_levels_off_under_a_moving_horizon` |

## Subscriptions, calls and relays

Each of 60 breaks was made alone, and each fails `cargo test -p porthold-routing --test streams --test endpoints` or, for relays,
`cargo test -p porthold-relay --test fleet`. The 11 marked ‡ first survived, and got a scenario or a tighter one.

| Rule | Breaks |
|---|---|
| Starting a trial | None for an overdue source; none for a preferred one; one inside a large record; none while any batch is partial ‡, or a silent source's ‡; no longer backoff; no timeout of the handshake |
| Its length | No time to catch up; none for the first bytes; it does not count from them |
| Its result | No win at once ‡, by rate, or by lag ‡; every trial wins; a preferred source wins without keeping up |
| Its loser | Retried at once; at twice the lag; always at eight times; the peak lag is ignored |
| A source | A silent one is kept; a lost one is kept; only whole batches show life; no hedge at the start; repeats pass; a final error is ignored, also an alternative's ‡ |
| Hedged calls | No backoff; no timeout; a failure waits for the hedge; linear delays; losers are hedged to again; the open connection is not first; failures are never forgotten |
| Rejections | One suffices; all are needed; `TOOOLD` needs a quorum, or nothing |
| Transfers | The timeout does not grow; the node is not marked as failed |
| `EndpointSet` | Latencies never expire; no jitter ‡; a constant backoff; a pause counts as silence; the silence timeout ignores latency ‡ or failures; the rank ignores failure or slowness |
| Shared rounds | No bound; a request beyond it is answered; a query never ends, or ends within one attempt |
| Relays | No later parents; the log is tried at once, or late with no relay left ‡; no hedge of a status, or a fixed one; no check for cycles; no pacing of statuses ‡ or records ‡; no reserved slots ‡ |

The rules inside the gRPC client were not broken: forwarding, the leader's late trial, the early heartbeat and forwarded reports. No simulation runs that client.

## What this changed

One break passed every test: keeping a frame above the survivors' LSN as a survivor. It makes
roll-forward apply a record that the image already has, and the bundled patches are idempotent. The
simulation gained an engine whose records are not, and now catches it.

Three breaks pass the simulation and are caught only by other tests:

- Starting without skipping to the log's end gives no wrong answer, because a compute that has not
  reached a confirmed end is stale, and answers `MIN` as it does `LATEST`. It only replays the backlog.
- The simulation does not measure queue lengths, so it misses a removed bound.
- Its fixed seeds miss the break in the window index's overfull buckets.

Two breaks first show after more than 1,000 seeds on the current code (the conflict without an epoch
check, and the promotion without replay), so the fixed set should not shrink.
