# The memory of waiting work

## Problem

With the page nodes paused, 4,000 connections each sent one read of the same 1,700 slices to a replica with a 64 MiB
cache. It grew to 4.0 GiB and refused none of them. A hit on another connection took 2.7 s.

## Where the memory went

- **Misses that join a fetch.** Admission looked only at the queue of fetches, and 6.8 million misses shared 1,700
  fetches. Each miss held a future, a timer and a waker: about 600 bytes. With distinct pages the queue did grow,
  and 3,985 reads were refused.
- **The port's private allowance.** A read of 1,700 slices counts as 122 KiB, just inside the 128 KiB that every
  connection has. So nothing counted against the shared budget, and 10,000 connections could hold 1.2 GiB.
- **Commits** were charged their encoded length. An `ADD` is 10 to 40 bytes on the wire and about 200 in memory.
- **Errors queued behind a waiting command**, up to 1,024 on a connection, were never checked against a budget.
- **Copies of the tail.** Each load of a page at another LSN copies that page's records again. 200 reads of a page with
  200 versions of 8 KiB held 163 MB.
- **Input buffers.** A connection kept about 58 KB after one request of 41 KB, even if the request was refused. The
  buffer was shrunk from 64 to 32 KiB, which mimalloc does in place.

The prefetch queue, the page client and the page service's sessions already had bounds, and are unchanged.

## Design

- The cache counts misses in progress, shared or not, and refuses a read before it creates their futures. Wide reads
  (over 30 misses) stop at 32,768. Small reads may add 16,384 and commits 8,192, so wide reads cannot exclude them.
- A read has at most 1,024 misses in progress, and is charged only those. Otherwise the limit would have to exceed the
  65,536 slices of the widest commit, and eight reads of 4,096 slices would exhaust the limit for reads.
- A miss holds under 2 KiB, and up to two pages while it rolls an image forward. So the worst case, with every miss
  holding an image while the log is stalled, is several hundred MiB. That case was not measured.
- Loads whose copied records exceed a page share half of `log_memory`.
- The port has a second budget, of 128 MiB, for what waiting commands hold between 16 and 128 KiB of their
  connection's allowance. It covers every kind of wait, including those for an LSN, which never reach the cache.
  A pipeline that finds it full is deferred, and only a connection's first command is refused.

Two simpler designs for the port were rejected without being built. Charging each slice of a waiting read the cost of a miss
would refuse wide `LATEST` reads that only hit: 512 connections with 1,000 slices each would count as over 300 MiB.
Lowering the private allowance would let waiting reads exhaust the one shared budget, and so refuse hits.

## Measurement

`porthold up --replicas 1 --cache-size 64MiB`, one read of 4,096 whole pages, `porthold fault pause 'page-*'`, and then
the commands with `TIMEOUT 12000`, all sent within 0.6 s. The figure is the node's `VmHWM` in MiB, from one run each on
a shared 32-vCPU VM. It is 190 to 216 before the commands are sent.

| Connections and commands | 23d1ca3 | Refused | With the limits | And buffers freed | Refused |
|---|---|---|---|---|---|
| 4,000 reads of the same 1,700 slices | 4,116 | 0 | 389 | 202 | 3,968 |
| 4,000 reads of 1,700 distinct pages each | 414 | 3,985 | 423 | 218 | 3,968 |
| 4,000 reads of 1,700 slices that wait for an LSN | 476 | 0 | 357 | 192 | 3,123 |
| 4,000 commits of the same 1,700 `ADD`s, on the primary | 4,593 | 0 | 424 | 218 | 3,960 |
| 4,000 pipelines of 50 reads of one page | 542 | 0 | 201 | 206 | 150,750 |
| 9,000 reads of the same 15 whole pages | 1,335 | 0 | 214 | 217 | 8,123 |

In every run of the new build, hits on another connection were answered within 13 ms. `shared-fetch-priority.md` has the
speed of the miss path.

## How the tests failed on 23d1ca3

| Test | Failure |
|---|---|
| `wide_reads_that_share_fetches_are_refused_while_small_reads_are_served` | 64 reads waited, and none was refused |
| `small_reads_that_share_a_fetch_are_refused_while_commits_and_hits_are_served` | 16,384 reads waited, and none was refused |
| `loads_that_each_copy_a_long_history_of_one_page_are_refused` | All 200 were admitted, with 163 MB of records |
| `waiting_commands_hold_bounded_memory` | No refusal in any of its five cases. Wide reads held 406 MB and wide commits 454 MB, against a bound of 72 |
