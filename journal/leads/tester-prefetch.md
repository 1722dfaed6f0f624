# The tester of the B-tree prefetch

The subject was `3b224094`, through the extension from Python 3.11 with SQLite 3.40.1, on real clusters with fetches of 1 to 5 ms.
It gave no wrong answer, crash or hang. The load average was 100 to 200 on 32 cores and each figure is one run, so trust counts and CPU times more than wall times.

## What held

| Test | Scale | Result |
|---|---|---|
| Cold readers beside a writer, compared with a local file | Every page size, the three encodings and the three `auto_vacuum` modes; 15,130 results | All equal, and `quick_check` passed |
| Imported files with up to 150 damaged pages: child and overflow pointers, cycles, cell counts, page types, copied pages, random bytes | 54 files with pages of 512 bytes, 4, 32 and 64 KiB; 2,160 queries, of which 977 fail on stock SQLite | The same rows or the same error. At most 0.5 s of CPU time |
| Cursors left open with prefetches in flight | 32 connections | 12 MiB each (0.4.0: 6). They resume after their timeout has passed. A forked child is refused and can close them. A process exits normally with one open |
| Both page nodes paused in a scan | `timeout_ms=500` | Fails after 0.51 s, and the next scan is right |

In the first test, two processes with caches of 1 and 256 MiB ran three threads each, with `lsn`, interrupts, a timeout of 150 ms, `mmap_size=0` and abandoned cursors.
The writer updated, dropped and refilled a table, rolled back, and changed the page size with `VACUUM`. Its uncommitted rows were compared too.
Every few seconds, a page node was killed, or one or both were paused. Half of the page sizes ran before the first two changes below, and half after them.

By reading: `fetch_buffer.rs` drops its images and prefetches when the LSN changes, and each is a read at that LSN. Uncommitted bytes are laid over its
output and never enter it. What outlives a transaction, and what `peek_page` returns, reaches only the predictions.

## Changes

Forty queries on 143 MB ran beside 0.4.0, with pages of 4 and 64 KiB.

| Problem | Change | Query | 0.4.0 | Before | After |
|---|---|---|---|---|---|
| A search that finds no loop was repeated on every miss, with hundreds of keys for each row of a leaf | Searches pause after 65,536 keys without a new prefetch, and each miss allows 1,024 more | A join from a table of 31 small integers to a `WITHOUT ROWID` table; CPU time with 4 and 64 KiB | 61 and 56 ms | 3,760 and 21,218 ms | 295 and 109 ms |
| The blocks of one large page were fetched in turn | A miss requests its whole page | 100 dependent lookups, 64 KiB | 2,069 ms | 2,517 ms | 593 ms |
| A step of three leaves ended a scan | Longer steps count while their mean is below three | An FTS5 term in 3% of the rows, with fetches of 20 ms; time in round trips | 49 | 372 | 23 |

The last change costs fetches with pages of 64 KiB: two `IN` queries and a `WITHOUT ROWID` lookup went from 1.3 to 1.5 times their pages to 2.1 to 2.5 times,
and became 1.6 to 2.9 times faster.

## Open

**Prefetches delay other connections on a saturated page service** (`prefetches_delay_point_queries`). Sixteen threads ran index ranges for 20 s beside one
that ran point queries, with `fetch_rate_limit` at 3,000.

| Build | Median point query | Point queries | Range queries |
|---|---|---|---|
| 0.4.0 | 5 ms | 4,154 | 48 |
| Ordinary priority | 185 ms | 78 | 57 |
| `Priority::Prefetch` in `prefetch_page` | 7 ms | 2,747 | 35 |

The lower priority passes the script, and on an idle cluster the forty queries took about as long with it. It was not adopted yet: it costs the ranges 40%,
and was not tried with a failed page node. The next step is that test, and `benchmark cold` with both priorities. 0.4.0 fails the script too.

**Still slower than 0.4.0, cold, with 4 KiB pages.** Reading all blobs of 3 to 200 kB took 1.3 to 2.2 times as long, an R-tree window 1.5 times, and the join above 1.2 times.
Single runs of queries under 50 ms differed either way. No warm query was slower in every run by more than the noise, except perhaps a range of a `DESC` index (6.5 to 7.7 ms against 4.7).

**More than twice the needed fetches.** `LIMIT 3` on an index fetched 29 to 47 pages for 7, and `LIMIT 5` about 31 for 12. A correlated `EXISTS` fetched 1.9 times its pages.

**Not explained.** Two of about a hundred clusters had a log node that was not ready after 60 s, before any SQL ran. Their logs were not kept. Many clusters were choosing ports at once.
