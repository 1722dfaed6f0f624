# Roll-forward, and starting without the backlog

## Problem

Even an exact index leaves the misses on pages that really changed above the page service's LSN. With
2 GiB of lag under `payments` that was 5.7% of a replica's misses, far more than a p99 allows. A replica
that restarts has no index at all.

## Design

A miss builds its page from up to three parts, each with an LSN interval: a base image, the log's
records for the page, and the local tail's. The fetch and the log read run in parallel.

- The log read starts at the slowest page copy's durable LSN, not at the fastest copy's applied one.
  Any copy can then supply the base, so hedging and failover still work. Records that the base already
  includes are skipped by LSN, and a folded record is idempotent by contract.
- The log read gets half of the remaining time, and the rest is for waiting on the page service.
- A tail lookup visits at most 4,096 entries. The LSN at which it stops becomes the page's bound, so a
  hot page needs no special case: the log's folded patch covers the rest.
- A start, a skip ahead and a warm restart are one operation: forget the history, mark the frames stale,
  and load page sets backwards from the new position.

## What went wrong

- A snapshot older than the tail could never fill the cache, because nothing proved its images current.
  Such a miss now first loads the newest version, which serves both unless the page has changed.
- Loading the lag window paused 1 ms for every 16,384 pages. On one machine, 40 restarted replicas then
  took 21 of 32 cores, and queries fell from 16,000 to under 2,000 a second. Each pause is now nine
  times as long as the work before it, so a starved replica backs off. Until the window is loaded a miss
  costs one log read more, in parallel.
- The first full-size run with filler acknowledged no commit afterwards. The cause was the benchmark:
  2 GiB of filler is 6 million commits, more than the 4 million remembered ids, and it still sent its old
  `SINCE`. The primary was right to answer `UNKNOWN`.

## Not built

Periodic full images in the log, and copying a page from another compute. Folded patches in the log's
index already bound the work for a hot page (`log-page-index.md`).

## Without it, and at the extremes

`porthold bench examples/scenarios/random-reads.toml --set duration=20s`: 30,000 commits/s, and 5,000 queries and 5,000 reads
of one random page a second, on a 1 GiB cache. Single runs on a 32-vCPU VM, the first three before a thread for each core.
Filler changes 6.0% of the pages, so a failed share of that size means that reads of unchanged pages do not fail.

| Setting | One-page read p99, caught up | Behind, those answered | Failed | Failed queries | Failed commits | Replica's peak size |
|---|---|---|---|---|---|---|
| `log_page_reads=false` | 6.3 ms | 6.5 ms | 5.8% | 8.3% | 14% | 1,271 MiB |
| `roll_forward=false` | 6.2 ms | 6.4 ms | 6.0% | 13% | 16% | 1,272 MiB |
| `log_memory=16MiB`, a 4 MiB index | 6.1 ms | 7.4 ms | 0 | 0 | 0 | 1,095 MiB |
| `fault.0.bytes=8GiB` | 5.6 ms | 6.0 ms | 0 | 0 | 0 | 1,272 MiB |

In the first two rows over 95% of the failures are refusals, within 7 ms. With 4 MiB about three quarters of the misses on
unchanged pages read the log, and with 8 GiB about one in seven.

An earlier run at 8 GiB failed 19% of its commits, with no wrong answer. Its VM waited 115 s for the host's cores, against 1 s
in the run above, and per-page reads still used the blocking pool (`mass-restart.md`). Which of the two it was is not known.

`examples/scenarios/hot-page.toml` reads an uncached page that took 1.05 to 1.35 million writes since the page service stopped.
Forty reads took 6.5 ms at the median and 9.0 ms at most, each with one fetch and one log read.

The pause of nine times the work, described above, is gone: see `mass-restart.md`.
