# Checking a run while it is in progress

## The problem

An hour at 30,000 commits and 75,000 queries a second has 108 million commits and 270 million queries. By the figures of
[answer-checker.md](answer-checker.md), checking it afterwards would store 34 GB of queries on the disk under test, hold 6 GB of
memory, and take over ten minutes on four threads.

That entry rejected an online check because a replica can show a commit before its client is told the LSN. The missing piece was a
way to know that the commit history is complete through some LSN.

## The design

- **The watermark.** A commit's LSN must exceed every LSN that was acknowledged before its first attempt, and the checker already
  reports one that does not. So every commit at or below the lowest `since_lsn` of the open commits is recorded. Each load thread publishes
  that once a second, after it has flushed. The value travels in the same queue as the blocks.
- **Windows.** The model is the same sorted array, over about a second of commits. Earlier windows are folded into one state for each page:
  its LSN, its counter, and the commit that last wrote each entry. A check after the run is the case of one window, so there is one model.
- **The delay.** A watermark is used after `timeout` + `max_staleness` + 4 s, so that the queries below it have arrived.
- **Deferral.** Nothing relies on that delay. A query below the window, or beyond 512 MiB of backlog, is written to disk and checked afterwards.

Only this was built.

| Option | Why not |
|---|---|
| A fixed delay with no watermark | A commit that settles late would be missing from the model, and a read that also lacked it would pass |
| A watermark for queries too | A compute that was never asked may answer at any old LSN. Bounding that trusts the product's staleness rule |
| Sweep queries and commits in LSN order over one hash map | Simpler, but serial. Short runs would need a second model, or would lose their parallel check |
| Compress the stored queries | Eight checksums are 32 of a query's 126 bytes, so at best 9 GB, and the verdict comes no sooner |
| Store a ledger page's 146 commit numbers | 864 MB an hour. They are consecutive, so one range holds them |

Runs of up to five minutes are still checked afterwards, so their figures include no checker. So are runs with several shares, since a share
gets the others' commits only at the end. The commit history stays on disk, because later runs and the read-back need it.

## Measured

On a 32-vCPU AMD EPYC virtual machine that builds and tests shared. Single runs.

| Run | Result |
|---|---|
| A temporary test that streamed the 109 million commits of `soak`, and no query | 255 s of CPU. Peak resident size 0.89 GB after 10 minutes of load, 1.65 after 20 and 1.71 after 60. History 6.0 GB. The last window took 0.7 s, and selecting the read-back's 922,217 pages 32 s |
| The real load at full rate, 28 s on 30 cores | 0.31 to 0.36 core in the last three seconds, once the run's filler was folded. Nothing deferred. Verdict 4.0 s after the load |
| 335 s at 30,000 commits and 12,000 queries a second, on 8 saturated cores | 42 s of CPU, nothing deferred, verdict after 2.3 s |
| `chaos` with `streaming_check`, 200 s on each interface, starved of CPU | 426 fault actions, no false alarm, nothing deferred |

Selection now tests a commit's ledger page first, which is usually selected already. That was not timed.

History files are now written back block by block. The kernel would write 30 s of them at once, 570 MB at 150,000 queries a second, to the
log's disk. That change was not measured by itself.

## Is it weaker?

Every test of the checker now runs four times: stored, streamed, streamed with the queries arriving after half of the commits are folded, and with a
full backlog. Violations and statistics must be equal. Every test of the load generator fails if a commit is recorded below an earlier watermark.

| Deliberate break | Tests that failed |
|---|---|
| The watermark ignores open commits | 3 |
| Queries below the window are checked instead of deferred | 1 |
| Queries above the window are dropped | 3 |
| A window is not searched for a repeated LSN | 1 |
| Snapshot age ignores the commits above the window | None, so one was added |

One count differs: if the log ends below the folded commits, any number of those counts as one lost commit.
