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
