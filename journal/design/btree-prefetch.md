# Prefetch that knows B-trees

## The problem

On 1.08 GB of payments with fetches of 1 to 5 ms, a cold sum over one merchant's 1,200 rows took 4.2 to 5.7 s,
a join of 100 rows 0.8 to 1.3 s, and an account's history 170 to 224 ms. Warm, they took under 10 ms. The fetch
counts (1,550, about 225 and 47) showed why: SQLite reads one page at a time, and the VFS read ahead only where
misses were adjacent in the file ([sqlite-vfs](sqlite-vfs.md#scans)). A prototype that fetched a query's table leaves
in parallel made it 18 times faster.

## Options

| Option | Outcome |
|---|---|
| Read the schema to learn each index's table | Not built. It needs a parser of `CREATE INDEX` for `WITHOUT ROWID` keys, and still does not tell a join, a covering index, or the position in a leaf |
| Read the statement's bytecode | Not built. It gives joins and `LIMIT`, but needs SQLite's private structures, which differ between hosts |
| Prefetch all rows of each index leaf that is read | Not built. A leaf names about 500 rows, so a lookup of 6 fetches would make about 600 |
| Infer the loop from the pages that were read | Chosen |

## The design

A hit appends its offset to a list. Everything else happens during a miss, after its own fetch is sent.

1. The list is replayed. A page's parent is the recent interior page that names it, which gives each tree's last
   leaves, and the range of keys that leads to each.
2. Four consecutive leaves are a scan, in either direction. Three would also match a page split.
3. A loop of lookups is a run of adjacent rows in one tree whose values, as keys, fall into the ranges of another tree's last
   pages. One search finds the position, the direction and the key's columns. It treats an index's rowid, a `WITHOUT ROWID`
   key and a join's column alike. It needs two lookups, so a point lookup prefetches nothing.
4. Further trees are matched against the rows that those lookups found, which gives joins of any depth.
5. A window grows with what the query has consumed. A loop stays within a run of equal first values until it has left one.
   A transaction's unused prefetches are limited to 192 plus the fetches that it needed, whatever the predictions are.

Prefetches are reads at the transaction's LSN, at the [lowest priority](#priority-and-the-nodes-readahead), whose images the transaction keeps. The cache's own
prefetch loads the newest version, which a scan beside a busy writer cannot use. The synchronous buffer that this replaces
waited for a whole window; now a miss waits only for its own page, so the levels of a join overlap.

## What each change gained

The tests record SQLite's reads on a local file and replay them in virtual time, where each fetch takes one round trip.
Without prefetch, round trips equal needed fetches. Payments has pages of 8 KiB, and five parameters for each query.

| Change | Query | Needed | Round trips |
|---|---|---|---|
| The first version | `merchant_total` | 1,233 to 1,323 | 22 to 25 |
| | `join` | 211 to 214 | 19 to 20 |
| | `history` | 56 to 96 | 8 |
| A scan also prefetches interior pages. Before, it stalled at each | A `WITHOUT ROWID` table with 1 KiB pages | 5,283 | 477, then 20 |
| A loop also prefetches its own tree's leaves | A table joined to another, 1 KiB pages | 614 | 194, then 33 |
| A first window of 32 rows instead of 24 | `join` | 211 to 214 | 19 to 20, then 18 |

The first replay parsed every leaf, and searched all interior pages for a parent of each root. A week's report, which skips through an
index, spent 2.7 s in predictions in a test build. Telling a leaf by its depth and stopping at known roots cut that to 1.2 s.

## On a cluster

`benchmark cold` ran on a machine with a load average of 60 to 100, five times for each query with the prefetch (3b224094) and
three times without (c3a66736). Each run generates its own file. These are medians.

| Query | Before, ms | After, ms | Fetches before | Fetches after |
|---|---|---|---|---|
| `lookup` | 32 | 23 | 6 | 6 |
| `history` | 250 | 36 | 55 | 55 |
| `join` | 807 | 78 | 216 | 302 |
| `merchant_total` | 4,919 | 126 | 1,747 | 1,329 |
| `last_three` | 26 | 24 | 8 | 16 |
| `day` | 927 | 140 | 1,486 | 1,818 |
| `top` | 31,382 | 5,307 | 20,837 | 30,461 |

Warm work cost the same. Each figure is the thread's CPU time on in-memory services, as the median of nine pinned processes' best of 25 rounds.
Processes of one version differed by 15% to 45%. Callgrind would have been exact, but cannot map the cache's address range.

| Work | Before, ms | After, ms |
|---|---|---|
| 20,000 point reads | 33.8 | 33.1 |
| 10 scans of 20,000 rows | 9.8 | 9.8 |
| 100,000 lookups of a join | 55.5 | 52.5 |
| 1,000 commits | 14.7 | 15.0 |

An [independent test](../leads/tester-prefetch.md) led to three more changes, and measured a lower priority for prefetches.

## Priority and the node's readahead

| Problem | Change | Before | After |
|---|---|---|---|
| On a saturated page service, a point query waited behind other connections' prefetches | Prefetches have the lowest priority. A read that needs such a page leaves a late load and starts its own ([shared-fetch-priority](shared-fetch-priority.md)) | Over 150 ms in `prefetches_delay_point_queries` | 31 to 34 ms in three runs |
| A node reads ahead in extents that are missed densely, as those of a small table are | A packed read has a mode without readahead | The worst `join` through `node` fetched 20.6 times its pages (6 million payments) | 1.41 times (1.4 million) |

The independent test found that the lower priority costs range queries 40% while the service is saturated. That was accepted, since point queries were 26 times faster.

## What a partly cached file showed

`PRAGMA integrity_check` at the end of `benchmark payments` (730 MB) went from 5 to 9 s without the prefetch to 10 to 13 s with it.

| Guess and change | Result |
|---|---|
| A profile showed that each prediction copied every resident page in its window. Check with `Cache::is_hit`, and predict only after a real fetch | The thread's CPU time was back to its old value, but the check still took 10.5 s |
| Resident pages are evicted before the scan reaches them. Copy them into the transaction | 10.7 s, so it was dropped |
| The scan begins with thousands of hits, so its root is dropped from the list of reads, and it starts again under each interior page. Keep the first 64 reads | 2.8 s |

A tree whose root is read in the middle of over 4,096 consecutive hits can still lose it, and then starts its window again under each interior page.

## What stays slow

- `history` takes 8 round trips, of which the first 6 are serial: three levels of its index, and three of its first row's table. A fetch of 1 to 5 ms
  takes about 3.8 (`lookup` makes 6 in 23 ms), and a parallel batch as long as its slowest. That gives its median of 34 ms, and the worst of five runs was 42, against
  a target of 40. Starting at the first row could save one round trip, and would make a `LIMIT 1` prefetch. It was not tried.
- That report takes 710 round trips for 15,283 pages, and fetches 1.9 times as many. Each merchant's range ends at a bound that no page shows.
- A small `LIMIT` is invisible too. From the second row on, it costs up to one first window of fetches that nobody waits for:
  50 fetches where `LIMIT 2` needs 7, and `LIMIT 20` needs 22. A smaller first window costs `join` round trips.
- A filter on an index's columns that passes every fifth entry breaks the run of adjacent rows: 62 round trips and 390 fetches for 130 pages.
- `id IN (SELECT ..)` reads its keys from a temporary table, which the VFS does not see: 504 round trips for 562 pages.
  A large `DELETE` prefetches its table rows but not their index entries: 627 for 1,370.
- One long overflow chain in scattered pages takes a round trip for each page, since only a page names the next.
- Keys are compared in ascending `BINARY` order. Lookups in a tree with another order match no loop.
