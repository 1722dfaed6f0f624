# The commit pipeline

The primary must commit 30,000 payments a second, with bursts of 100,000 and 60,000 on one page. Most
payments miss the cache on the payer's page (1 to 5 ms), and the log takes about 1 ms. So no lock can
be held across either wait, and a commit must see the changes of commits that are not durable yet.

## Where undurable changes live

| Option | Outcome |
|---|---|
| In the cache, under an unpublished LSN | Not built. A fenced primary would have to undo them, eviction would have to keep their pages, and a cache that outlives the process could expose them |
| In an overlay that only the sequencer reads | Chosen. The cache holds durable state on every compute, the primary applies its own batches with the replica's code, and fencing drops one struct |

The overlay maps a page to one folded patch. Patches are idempotent, so "the image at any LSN since the
entry was created, plus the patch" is the newest state. A commit registers its pages, copies the few
bytes that it reads at the visible LSN, and is evaluated later. It needs no page to stay cached, so it
commits with a cache of capacity zero, and a slow fetch delays nobody else.

A discard is stored as a range and reaches an entry only when the entry is next used. The same structure
is a commit's working set, with operation numbers for versions.

## Who evaluates a commit

The first version let each caller lock the sequencer and evaluate on its own thread. The work under the
lock looked like 1 to 2 us, so the guess was a ceiling of 500,000 commits/s. That was wrong. Four worker
threads did 66,000 to 95,000/s, and **one worker thread did 101,000/s** at less than half the CPU time.
The profile had a third of its samples in the scheduler and futex paths, and `apply_to_slice`, a few
instructions, at 2.7% against 0.7% on one thread. The reading: each commit pulls the overlay, the working
set, the batch buffer and the id table to another core, and the waiters then park.

The second version queues commits in an inbox, and one task evaluates them in groups. Registration
needs no reply: the task publishes an LSN, then drains the inbox, then retires the overlay, so a
registration is either seen or its snapshot is new enough. A successful commit is woken once, when it is
durable. The same change loads the id table's buckets for a whole group first; that was not timed alone.

`TOKIO_WORKER_THREADS=4 cargo bench -p porthold-compute`: no network, a log with a 1 ms timer, four
resident pages a commit, 60% of commits on one page, closed loop. Three alternating runs on a 32-core
AMD EPYC VM that other jobs kept at a load average of 13 to 21. The cache had the global-floor map.

| Version | 512 clients, thousands/s | CPU us a commit | 4,096 clients, thousands/s | CPU us a commit |
|---|---|---|---|---|
| Callers lock the sequencer | 74, 86, 84 | 20.1, 20.5, 18.1 | 69, 80, 80 | 27.5, 25.8, 25.1 |
| Inbox | 118, 123, 128 | 14.3, 13.8, 12.8 | 104, 112, 125 | 15.6, 14.2, 12.7 |
| Inbox, and no wakeup while no append is free | 132, 135, 136 | 13.6, 12.8, 12.9 | 109, 155, 115 | 14.8, 10.9, 14.2 |

The inbox gains 1.5 times. Deferring wakeups gains 6 to 11% with 512 clients, and nothing certain with
4,096. It first had a defect: with the log stalled, a refusal waited up to a second for the task to wake.
Deferral now ends after 10 ms without an acknowledgement.

A commit costs one allocation (its reply channel) besides the two that the benchmark makes for its input.
CPU time includes building that input and applying the commit to the cache.

`submit` and chains still evaluate on the caller's thread, because their callers need the LSN at once.
An engine uses them from one thread, where the lock is not contended.

The first version is the parent of the commit "Evaluate commits in groups on the driver task".

### The lock came back on an error path

Moving evaluation behind the page read lost the early lookup of a resent id. To let a resend settle while
the page service is down, a failed read then looked up its id under the sequencer's lock, on the caller's
thread. That looked like a rare path. In the first end-to-end run at 30,000 commits/s it was the common
one: the cache refused reads, every refusal took the lock and drained the inbox, and 28% of the primary's
sampled context switches were there. The driver sent 10 to 60 appends a second, and the overload sustained
itself. A failed read now goes through the inbox like any commit. A check followed by a change of the same
bytes now also shares one read. Neither change was timed alone, and the benchmark above has no misses.

The driver also yielded after every 512 changes and took one acknowledgement at a time. On a saturated
runtime each yield waits for every other task, which caps the driver at about 128 commits for each round of
the scheduler. It now yields every 8,192 changes and takes all acknowledgements that are ready. This was found
by reading, after an overloaded run that committed nothing, and its gain is not measured.

## Appends in flight

An embedded primary on a local cluster, 30,000 commits/s open loop for 4 s, three alternating runs. Other
jobs kept the 32 cores at a load average of 50 to 80, so the latencies are not the product's.

| `max_appends_in_flight` | Appends/s | p50 ms | p99 ms |
|---|---|---|---|
| 2 | 186, 315, 329 | 14.3, 10.4, 10.2 | 576, 31, 54 |
| 8 | 986, 915, 944 | 10.2, 11.7, 11.6 | 31, 42, 51 |
| 32 | 2,644, 2,648, 3,216 | 13.8, 14.2, 11.3 | 45, 60, 108 |

Nothing separates 2 from 8, and 32 is no better. The default was 8 (it is now 4; see `main-job.md`), at which a commit waits on average a
sixteenth of a round trip for a free append. At 100,000 commits/s the same setup fell behind: a p50 of
1.2 s in two runs, and `OVERLOADED` in the third. That needs a quiet machine before it means anything.

One commit of 1.07 GB took 39 s there, and the process, which also ran a replica, peaked at 4.3 GiB.

## A rejection must confirm the epoch

The log fences appends, and a conflict appends nothing. A client resends a payment to a deposed primary,
whose stale balance is too low, and hears `CONFLICT` for an id that the new primary has committed. So a
rejection waits for the records that it saw, and then for a status that still names its epoch. That
round trip is shared with `LATEST` reads. "This id is new" needs no check, since it leads to an append.

A waiter also cannot wait for the visible LSN. After a failover that passes its LSN with other records.

## Commit ids

A hash map with a queue of 4 million ids needs a delete for each insert, and stalls when it rehashes.
The table is instead a ring of 36-byte entries with hash chains from newest to oldest, as in an LZ77
matcher. A chain ends where it leaves the ring, so nothing is deleted or moved. It takes 144 MB for the
ring and 34 MB for the buckets, touched only as they fill. No other structure was timed.

The id's hash is 128 bits of BLAKE3, since a collision would silently drop another client's commit. The
digest of the operations only detects a client's mistake, so it is XXH3, which keeps a 1 GiB commit cheap.

Loading 4 million ids takes 0.44 to 0.63 s without a network (three runs of the same benchmark). A
promotion loads them before it fences the old primary, and a candidate keeps its table current, so neither
is inside the outage. A restarted primary still pays it.

## Deliberate breaks

Each was applied alone, and `cargo test -p porthold-compute --test compute` failed for each.

| Invariant | Break | Caught by, among others |
|---|---|---|
| 3 | Publish inside a large record | `publishes_a_commit_larger_than_the_cache_and_the_queue_atomically` |
| 7 | Reply to a commit, a conflict or a duplicate before it is durable (three breaks) | `undurable_change_is_visible_only_to_later_commits` |
| 7 | Readers do not keep overlay entries; a retired discard does not reach them (two) | `slow_fetch_delays_no_other_commit_and_misses_no_change` |
| 7 | Retire the overlay before publishing, or without draining the inbox (two) | `history_equals_its_serial_execution` |
| 8 | Write before replaying to the epoch record | 41 tests |
| 8 | Load no ids after opening the writer | `promotion_includes_ids_committed_while_it_loads` |
| 8 | Accept a commit that read in an earlier epoch | `commit_that_read_in_an_earlier_epoch_is_not_sequenced` |
| 9 | A rejection does not confirm the epoch | `deposed_primary_gives_no_conflict_or_latest_read_from_stale_state` |
| 9 | Start at LSN 0 | `starts_at_the_end_of_the_log_however_far_the_page_service_lags` |
| 9 | `LATEST` joins a request already sent | `latest_reads_share_a_round_trip_sent_after_they_arrived` |
| 9 | Staleness counts from the reply | `confirmation_counts_from_when_it_was_requested` |
| 9 | Staleness ignores replay's position | `confirmation_counts_only_once_replay_reaches_it` |
| 10 | The horizon ignores pins | `pin_holds_the_horizon_across_failover_until_it_expires` |
| 10 | A replica takes its horizon only from replay | `replica_behind_the_horizon_does_not_answer_from_its_cache` |
| At most once | `SINCE` is ignored | `since_refuses_a_retry_older_than_the_remembered_ids` |
