# Fewer layers between a miss and the page node

## Problem

The request path had 10,010 lines against 8,354 on faf9f36, and a replica needed 22.7 to 24.1 us a query on Zen 3 against a goal of 22.
`miss-path-cost.md` has the CPU figures of this round.

## What went

Lines are outside tests, comments included. Together the cuts are about 960 lines, and the speed work put about 35 back.

| Change | Lines | What it costs |
|---|---|---|
| A prefetch is a read of no bytes. A retry joins its read's one queue of misses. The loads' totals are derived in one function. The read server uses Tokio's `watch` and `mpsc`. A page node compares itself with a copy by an ordinary fetch (c7a4254 to c51d6fa) | 490 | A prefetch is planned twice. Progress wakes every session that has a waiter, and not only those whose LSN arrived |
| A request's route is one value. The fair queue keeps a client's turn with its items | 110 | A push searches the clients that have queued reads |
| The dispatcher's checks and queues are exact sets (e2858c1) | 60 | `dispatch_cost` at 16 fetches a frame: 447 and 512 ns, against 381 and 370. In a replica the crate's share did not rise, as no timer visits finished requests |
| One `Source` and one `Sink` for both services. A driver is a source, and nothing is cancelled (5d38a18) | 175 | `start_fetch` has an upgrade step. A dropped future's request runs to its deadline. A compute connects for log reads at its first miss |
| An injected rate limits the workers' queue, so the disk's queue is run by its own threads | 55 | An expired read behind a live one of the same client may still be served |
| A node's progress is kept once. No client limit on waits for an LSN. No second overload signal for a prewarm (8421784) | 70 | Past 4,096 waits on one connection, the node refuses and not the client |

An SSD or a peer is another `ImageSource`, chosen in `Sources::find_images`.

## What stayed

| Candidate | Reason |
|---|---|
| A prewarm's own retries | Removed, and then `prewarm_repeats_a_refused_log_read_and_never_waits_for_the_page_service` failed. The dispatcher does not retry a refused prefetch |
| A load's retry of an invalid image | A source need not be a dispatcher, and invariant 6 promises the retry |
| One hold of the lock for each batch of replies | Not built. Copies and an engine's redo would run under the lock |
| Each session serves its own reads, with no worker queue | Not built. A commit's fetch would wait for a turn of every replica |
| Turns of 64 fetches for a distant copy | They saved a third of the primary's fetch packets (`read-transport.md`) |

## Tests

`cancelled_requests_keep_their_slots` became `expired_requests_keep_their_slots`, with the same loads and bound, because expiry is now the only way in which
a request ends before its attempt. Freeing a finished request's slots fails it. `leaves_half_of_the_disk_to_demand_reads` moved with its limit. Mock services implement `Source`.
