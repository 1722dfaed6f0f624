# Large discards

## Problem

The frames are hashed, so a discard longer than an eighth of the cache scanned every frame, under the lock.
One commit of 65,536 discards of a million pages each stalled a 2.5 GiB replica for about a minute.

The same mistake was in four more places:

| Where | Cost |
|---|---|
| Discards just under the threshold | An eighth of the frames probed for each |
| Catch-up after a skip or a restart | One scan for each discard of a page set |
| The history's map of discards | An older discard copied and reinserted every newer range that it overlapped |
| The eviction queues | Each quarter of the frames removed compacted every queue in one hold of the lock |

## Options

| Option | Verdict |
|---|---|
| An ordered index of the frames, always kept | Not built: a B-tree insertion and removal on every miss, for a rare operation |
| Collect the ranges, and make one pass at `publish` | Not built for replay: a stream of commits with one discard each would still scan for each. Catch-up does this, because it knows all its ranges in advance |
| **An index built on demand** | One pass without the lock lists the resident pages. The pool then logs the pages that it links, until those are a quarter of the frames. The list is sorted only when a second long range needs it |

Short ranges are still probed page by page, within a budget that each replayed change raises by 32. So a
truncation of 100 pages never builds the index, and many such ranges cannot cost more than it would.

## Results

`hit-path --gibibytes 2.5 --caches porthold --discards 65536`: 327,680 resident pages, three runs each, on a
32-core EPYC VM with a load average of 15 to 35. The wait is the longest of a thread that keeps taking the
lock. It includes scheduling delays, and understates a stall made of many holds.

| Case | Before | Longest wait | After | Longest wait |
|---|---|---|---|---|
| One commit of 65,536 | 57.5, 65.9, 69.4 s | 142 ms | 41, 42, 47 ms | 0.07 ms |
| A commit for each | 59.2, 54.2, 104.1 s | 73 ms | 30, 31, 32 ms | 1.2 ms |
| One discard, of absent pages | 1.7, 1.5, 2.4 ms | Not caught | 5.6, 5.7, 6.8 ms | 0.004 ms |
| One discard of every resident page | 36, 30, 48 ms | 48 ms | 157, 162, 183 ms | 0.8 ms |

A single long discard takes replay three to five times as long as before, because it lists the pages and then
looks each one up. In exchange it no longer stops the misses.

Two surprises. With the scan gone, the longest wait was still 10 to 19 ms. It was not the removal: the
history's map rebuilt its newer half, 32,768 insertions, whenever it was full. It now keeps two generations
and drops the older one whole. And the first discard sometimes took 110 ms, which stopped once the experiment
waited for the threads that commit memory.

[bounded-cache-operations](bounded-cache-operations.md) makes the pass and the sort yield, and bounds the obsolete
queue entries that one eviction skips.

## Tests

`tests/cache/discards.rs` bounds `cache_discard_visits_total`, which the first release did not have. With a pass
for each discard restored, the three counting tests fail. With the link log ignored, the model test and one of
those three fail.
