# Deterministic simulation

## Problem

The cache and the compute must give exact answers under any order of messages, crashes and pauses.
Tests on real processes explore few orders and cannot repeat one. We needed the shipped code under a
seeded scheduler, at about 100,000 runs in a few minutes, with a checker that shares no logic with it.

## Choice of runtime

Only the last option was built. The others were rejected on their design, not on measurements.

| Option | Why not, or why |
|---|---|
| madsim | Replaces Tokio for the whole build through a `cfg` flag, so plain `cargo test` would not run it |
| turmoil | Simulates sockets. The cache and the compute have none: they call two traits. We would have had to write a protocol only for the test, or to simulate gRPC and Raft too |
| One paused Tokio runtime for everything | Simplest, but the code calls `tokio::spawn` itself, so one node's tasks cannot be stopped. A pause could only be imitated by a partition, during which timers still fire |
| **One paused runtime for each process, stepped in turn** | A pause is not stepping it and then moving its clock. A crash is dropping it. The network is a wrapper around the two traits. It needs no flag and no new dependency |

The price is that tasks interleave only at `await`, and that the real services are outside it. A
compute applies and publishes a batch without yielding, so its readers would never see a half-applied
commit. Half of the seeds therefore add a bare cache whose replay task yields between any two calls.

## Two sources of nondeterminism in Tokio

1. `tokio::sync::watch` spreads its waiters over eight lists with a random number, which can be seeded
   only under `tokio_unstable`. Found by reading `watch.rs` (1.55). The first in-memory services used
   it; they now use a mutex and a `Notify`, and the cache and compute avoid it.
2. The audit, which runs every sixteenth seed twice, failed 5 of its first 20 seeds. Replaying each in
   two fresh processes gave identical traces, so the cause was process-wide state. Our explanation is
   that a runtime keeps its tasks in lists chosen by a global task id, and so drops them, at a crash,
   in an order that depends on earlier runs. Waking the crashed node's clients in a fixed order before
   the drop removed every mismatch.

## What the seeds reach

Counting events showed twice that a clean run meant less than it seemed.

| Observation | Change | Result |
|---|---|---|
| 32 acknowledged commits for each seed; most attempts met a fault or a deadline | Longer deadlines, shorter delays, fewer faults | 44 |
| With lag only as an occasional fault, 1.5 loads for each seed used the log's records and 0.5 the tail's | Three seeds in five hold the page service behind for the whole run, and half use few kinds of fault | 12.8 and 4.6 |

The fixed seeds now fail if any counter of the cache or the compute stays at zero, so a new path
cannot go unsimulated without notice.

The largest blind spot was found by [deliberate breaks](deliberate-breaks.md): patches are idempotent,
so applying a record twice gave the right bytes. The bare cache now often runs an engine that counts
its records in the page, with 16 KiB pages.

## Findings

The simulation found no wrong answer in the cache or the compute. Its only other failures, 25 in the
first 316 seeds, were its own: the injected wrong reply lowered `request_lsn` below the horizon, and
the service rightly refused it. Writing the checker and the forced-order tests found these:

- A reply whose interval did not join reached the reader as an error. It is now retried.
- The compute published a retention record before it raised the horizon. The order is now reversed.
- An image of an unchanged page is not cached if the tail and the index forget its interval while it
  is in flight. A scan of 1,000 pages with readahead, one write for each page and 2 ms fetches took
  2,012 fetches with no log memory, 1,275 with 1,000 bytes and 1,000 with 1 MiB. The test first
  demanded about 1,000 at every size, and now uses 4 KiB, where the tail wraps but outlasts a fetch.
  Not changed: at the default size the tail holds seconds of writes.
- After a cold start, a page changed in the log segment that contains the page service's LSN gets the
  segment's end as its bound, even if it changed before that LSN. Without roll-forward its read waits.
  Not changed.

## Cost

Seeds 0 to 99,999 gave no violation in 3 min 55 s, at 15 ms of CPU time each. They ran as 12
single-threaded processes (`--threads 1 --seeds 1000 --first-seed N`) at low priority, on a shared
32-core machine with a load average of 70 to 100. Together they had 15.2 million checked reads, 3.3
million acknowledged commits, 236,000 crashes, 252,000 promotions and 7,100 corrupt surviving frames.
The same seeds on commit c1c7fe0, as 8 processes at a load average of about 35, gave no violation in
3 min 1 s. On 459b6b2, as one process of 8 threads on 8 shared cores, they gave none in 12 min 42 s.

A quarter to a third of the CPU time is in the kernel. Each cache maps and unmaps its memory, and with several
threads in one process the resulting TLB shootdowns were the top two entries of the profile (11%).
