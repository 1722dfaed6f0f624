# Page sets at start-up

All figures are from a 32-vCPU AMD EPYC VM that other builds and tests kept at a load average of 40 to 85. Bytes and counts
are exact, CPU times are inflated by perhaps half, and latencies say little. Nothing here was run on separate machines.

## Problem

A compute that starts 2 GiB ahead of the page service reads the log on every miss until it knows which pages changed in that
window. It loaded 32 sets of varints, 43 MB, one at a time, each on a new TLS connection and followed by a pause. With 40
replicas on separate machines, the per-page reads crowded out the sets, and queries failed for 53 s.

## The bound

The filler changes 23.08 million distinct pages of 390 million. At that density, 5.9%, the entropy is 5.48 bits a page, or
**15.8 MB**. Kept as 32 sets it is 31.1 MB, because each page then also says which set it is in. So no coding alone gets near
16 MB: the sets must be merged.

A throwaway program built 32 runs of 64 MiB with the real `PageTable`, and called the real merge and `PageSet`.

| Runs in a set | Coding | Filler | Payments | One lookup in all sets, filler |
|---|---|---|---|---|
| 1 | Varints, kept as arrays (before) | 42.4 MB | 16.5 MB | 5.2 to 5.9 us |
| 1 | Rice | 31.7 MB | 14.2 MB | 37 us |
| 4 | Rice | 25.6 MB | 10.9 MB | 9 us |
| 16 | Rice | 19.5 MB | 7.7 MB | 2.1 us |
| 32 | Rice (chosen) | **16.3 MB** | **6.1 MB** | 0.9 us |

Coding alone gains 25%, and merging halves the rest. The result is 3% above the bound.

| Other coding | Size, calculated | Verdict |
|---|---|---|
| Elias-Fano | 17.5 MB | Needs no pass to verify, but one outlying page widens every entry |
| Bitmap | 48.8 MB | Grows with the database, not with the window |
| Roaring | 46 MB | 16 bits a page at this density |
| Arithmetic coding | 15.8 MB | Cannot be searched without decoding |

Rice coding takes a few dozen lines, and a general bit-stream library would give neither the search nor the check of
untrusted input, so it is written here.

## The replica keeps the bytes that it received

A merged set as a list of page numbers would be 185 MB. Instead the blocks of 128 gaps are searched where they arrived. One
pass verifies them and builds a directory, off the workers, and the cache's lock is taken only to add the set to a list.

| For 2 GiB of filler | Before | Now |
|---|---|---|
| CPU to decode and index | 199 ms | 45 to 93 ms |
| Memory | 52 MB | 19.6 MB |
| Lookup, under the lock | 5.2 to 5.9 us | 0.9 us, and 0.2 us for each small set |

A binary search over all 180,000 blocks took 1.5 us a lookup, so a table by the page's high bits now comes first. A miss also
looked up its page twice; the second lookup is now skipped unless the snapshot is older than the log tail.

## The log node merges once

Merging takes 230 to 370 ms of CPU for filler and 120 to 150 ms for payments. Computes that start together ask for slightly
different intervals, but a set may be a superset and may start anywhere. So a node caches the sets that it builds, and reuses
one that covers at least half of a request and at most an eighth outside it. The first rule keeps a compute's sets logarithmic
in number, and the second keeps a warm restart from dropping the 6% of its pages that changed before it stopped.

In `mass-restart`, each log node merged 23.9 million pages in all, which is its window once, and the 40 replicas read 96 sets
and 16.35 MB each. Keeping the window's set up to date in the background would save the first compute those 300 ms, but would
cost every node CPU for as long as a lag lasts.

A node sends heartbeats while it merges. Otherwise the client would hedge after 300 ms, and get the set from all three nodes.
A request's timeout grows with its interval, since a fixed 5 s would discard nearly finished transfers on a slow link for ever.

## What one bound costs

Every page of the merged set has the window's end as its bound, until the page service passes that. With 32 sets, the pages
dropped out as it advanced. So if it stays 2 GiB behind, for about 200 s, on average 3% more of the misses read the log under
filler, and 11% more of the cold accounts' first pages under payments (both calculated). At 10,000 misses a second that is
300 small reads a second, about 9 MB in all, and loading the remaining half again would cost 10 MB. So the set is not refreshed.
With `roll_forward` or `log_page_reads` off, those misses wait for the page service instead.

## Misses wait for the sets

This gate was later removed: see `load-state-machine.md`.

While sets are loading, only `start_up_log_reads` misses read the log at once. The others wait, before they fetch anything, and
look up their page again when the sets arrive. They are refused when half of their time is gone. Commits never wait, and
prefetches always do.

8 replicas at 1,000 queries/s each and 1,000 commits/s, restarted cold 2 GiB behind; one run each, over the next 10 s:

| | Window loaded after | Misses on unchanged pages that read the log | Failed queries |
|---|---|---|---|
| 23d1ca3 | Not logged | 94,593 (55%) | 0 |
| 16 reads at once | 0.44 to 0.68 s | 4,993 (2.9%) | 1,489, all in the first second |
| 80 reads at once | 0.57 to 0.90 s | 17,558 (10%) | 927, all in the first second |

**The limit has a cost:** this log had the capacity for all those reads, and the failures, most of them on one replica, are
new. A fixed 16 was therefore a wrong guess for small fleets. A cluster now divides 640 among its replicas, from 4 to 256 each.
The number 640 is an estimate, not a measured optimum: at 8 ms a load it is 80,000 reads a second, about half of what the log
served on separate machines. A limit that adapts to latency was not tried: it would settle where the log is saturated.

`porthold bench mass-restart` missed its target here, and the machine could not show whether it can be met: the whole cluster
got under 7 cores, and queries were failing before the restart. With 3,000 commits/s and 128 connections, its 40 replicas
loaded their windows in 0.8 to 5.9 s. No answer was wrong in any run.

## An unknown position

One shard with no serving copy makes the page service's position unknown, and no set was loaded for as long as that lasted.
Now the sets extend to the lowest position that a miss has found on another shard.

## Tests

| Test | Without the change |
|---|---|
| `misses_wait_for_the_page_sets_instead_of_flooding_the_log` | 201 log reads, against 16 |
| `waiting_misses_are_refused_before_they_fetch_and_commits_do_not_wait` | 201 log reads and fetches, against 17 |
| `page_sets_reach_the_shards_that_are_known_while_another_is_not` | 201 log reads, against 1 |

The tests of the coding, the shared merge and the connection were written with their code, and not run against 23d1ca3. The
tests of the sorted arrays went with the arrays.

## Later

[page-sets-in-a-mass-restart.md](page-sets-in-a-mass-restart.md) moves the sets off the log's workers, and extends one set to 11 GiB.
