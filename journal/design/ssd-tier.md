# The SSD tier

## Problem

With two to five replicas, memory cannot hold the working set. In `ssd-tier`, a query makes about 0.4 fetches. A cold account's first page changes every 8 s and
is read every 170 s, so a tier that drops changed pages leaves most cold queries with a fetch, and one that rewrites them writes 240 MB/s.

All runs here are scaled down: 10 GB of queried pages, where the full size has 650 GB.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| Records are buffered by segment of 256 slots | One ring, with a chain for each page | A segment's buffer is what one spill writes, and the index needs no pointer to records |
| A spill merges the buffer into the segment's record area, sorted by slot | Append to a log of records | A cold page has 20 records, which a log would need 20 dependent reads for. Here it needs one, beside the image's |
| A page that is read with many records, or near eviction, is written again | A garbage collector | The cache has the image then, so nothing is read to reclaim space |
| The index has whole page ids: 8 bytes, 5 of hash table, 2 of chunk offset and 0.9 of the rest | A hash tag | An eviction and a discard need the page of a slot |
| A slot has a header of 32 bytes, so reads are not aligned | Keep `page_lsn` and the checksum in the index | That would take 11 more bytes a page |
| Linux AIO | io_uring, with a thread pool where it is refused | One mechanism that batches, and that containers allow |
| A journal of the store's changes | A snapshot of it | The position must stay within `log_retention` of the log's end, and a snapshot of 256 MiB every 10 s would take 27 MB/s |
| Each image and chunk carries a random id that the journal names | Order the writes with syncs | No lost, torn, reordered or reverted write can matter, so there is no error path to get wrong |
| Replay the log after a restart | Drop the pages in its page sets | In 90 s every first page changes. Page sets remain for gaps of over 4 GiB |
| An overflow of the event queue is a skip | Block replay, or drop the tier | The same code then handles both |

The alternatives in this table were not built. A catch-up is a second subscription of the compute's log client, which had assumed that the newest one is replay's.

## Spilling against dropping

`ssd-tier` at a twentieth of its pages, rates and memory, one run each on a busy machine, before folding. `experiments/prototypes/ssd-drop-records.diff` drops the pages of
a buffer instead of spilling it. It also disables the bypass of a slow disk, which a busy machine triggers.

| Record memory, as at scale 1 | Fetches a query: drop | Spill | MB/s: drop | Spill |
|---|---|---|---|---|
| 256 MiB | 0.159 | 0.021 | 3.0 | 1.4 |
| 16 MiB | 0.202 | 0.019 | 3.5 | 4.0 |

The four ran at once, and each had about 32,500 failed queries before the measured time. A later run had none, so a stall of the machine is likely, but that was not shown.

Dropping is worse here than an exact ring would be, since it drops young records with old ones, and the journal's ring forces it too. It remains as what happens when the write budget is spent.

## Results

`experiments/ssd_checks.py` at c41a1cd8, on a quiet 32-vCPU virtual machine with a virtual disk, beside 30,000 commits/s. One run each, with no wrong answer.

| Scenario | Fetches a query | SSD reads a query | MB/s written | p99, ms | Replica's us a query |
|---|---|---|---|---|---|
| `ssd-tier` | 0.013 | 0.43 | 22 | 4.5 | 47 |
| With 16 MiB for records | 0.016 | 0.43 | 123 | 6.7 | 51 |
| `ssd-lag` | 0.017 | 0.43 | 30 | 6.1 | 49 |
| `ssd-steps`, then at 4,000 queries/s | 0.22 | 6.9 | 6 | 65 | 414 |
| `ssd-uniform` | 4.98 | 0.04 | 7 | 10.1 | 141 |
| The same without the tier | 5.02 | | | 10.1 | 135 |

In `ssd-reboot` the tier served after 11.6 s: 4.4 s to read the journal of 1.16 million pages, and 7.2 s to replay 1.1 GB of log. Three changes followed.

| Change | Problem |
|---|---|
| A spill folds each page's patches into one (985f3016) | The 123 MB/s were 1,381 spills a second, each of which rewrote every record since the pages were written |
| A segment is listed again after 48 bytes of journal a page, and lookups are prefetched in stages (90d232da) | The restart replayed every record since each segment was opened |
| A spilled area stays in memory while that is under half full (21a215d3) | The change before spilled records that fit in memory, so 96% of the reads of `ssd-steps` took two disk reads |

At a twentieth of the scale, 21a215d3 writes 1.9 MB/s where the unfolded records took 4.0, at the same 0.019 fetches a query. The other effects of these changes have not been measured on a quiet machine.

### What stands in the way

- **A restart.** One thread replays the log, at 2.3 us a commit, and shares four cores with workers that are busy with misses. Nothing is served until it ends.
  Page sets could release the unchanged pages at once, but that alone leaves over 0.13 fetches a query. Splitting the replay by segment over several threads was not tried.
- **Dependent steps.** At 27,000 reads/s a step took 2.4 ms. On a busy machine, the tier's thread ran 50 us for each page of `ssd-steps`, waited for a CPU for 30 us more, and
  a disk read took 2 ms. So at that rate both the one thread and the disk were probably near saturation, but the quiet run did not record which. Submitting reads on the workers would remove two wake-ups and the limit of one core.

## Reads beside foyer

`experiments/ssd-reads`, 8 KiB pages, foyer 0.22, on a busy machine whose disk varied by a factor of two between runs. Ranges cover three or four runs, and one with `pread`.

| | Disk, bytes a page | CPU us a read, depth 1 | Depth 32 | Depth 128 | Reads/s, depth 128 |
|---|---|---|---|---|---|
| The tier | 8,280 written, 10,070 reserved | 88 to 105 | 21 to 24 | 20 to 24 | 26,000 to 46,000 |
| foyer, io_uring | 12,323 | 213 to 297 | 26 to 115 | 25 to 48 | 31,000 to 67,000 |
| foyer, `pread` | 12,323 | 130 | 88 | 100 | 26,000 |

The profile is flat: the checksum 8%, context switches 10%, pinning the buffer 5%, zeroing it 4% and the index 3%. A read crosses two threads, where the minimal reader of the design study took 6.6 us on one.

## SQL

`benchmark cold --ssd --payments 700000 --runs 3`, medians in ms, one run on a machine with a load of 100. Prefetch has no switch, so the first two columns had `handle_miss` return at once.

| Query | No prefetch: page service | SSD | Prefetch: page service | SSD |
|---|---|---|---|---|
| `lookup` | 25.7 | 2.0 | 25.1 | 2.6 |
| `history` | 197 | 17.8 | 38.5 | 9.7 |
| `join` | 699 | 49.1 | 81.8 | 22.4 |
| `merchant_total` | 4,667 | 529 | 143 | 75.7 |
| `day` | 5,569 | 605 | 207 | 148 |

## Deliberate breaks

At 539edecb. The simulation ran 2,940 seeds, a fifth of them with the tier, and stopped at 60 failures. The crate's tests caught all but the last.

| Break | Seeds that failed | Wrong reads in 45 s of `chaos-ssd` |
|---|---|---|
| No proof of history | 15 | |
| An image's id is not checked | 3 | |
| A chunk's id is not checked | 2 | |
| A journal block's link is not checked | 8 | |
| No checksum is verified | 60 of 1,085 | 0 |
| A page stays after its record is lost | 60 of 583 | |
| A removal is not journaled | 60 of 2,138 | |
| An image from before the position is admitted | 60 of 939 | |
| No catch-up | 60 of 648 | 59 |
| Discards are ignored | 60 of 950 | |
| A spill loses the old records | 60 of 1,380 | 230 |
| [The queue's start is not tracked](../bugs/cache/ssd-stale-page-after-wipe.md) | 1 | |
| Unpublished changes are taken | 6 | |

`chaos-ssd` missed the checksums: its queries check 120 bytes of each page, and it seldom corrupts a file.

## Wrong guesses

- **Prefetched pages are speculative, like scans.** SQLite loads most of a query's pages by prefetch, so a half-full tier would have stopped taking them.
- **A direct-mapped table of rejected pages admits on the second miss.** Two pages that share an entry and are read in turn would never be admitted. An entry is now replaced half of the time.
- **Any run of linked journal blocks is exact.** Not across a restart: a process journals only the segments that it found, and an older superblock reveals more. A review found that stale page, which the
  model test and the simulation had missed, and 13e6ceb4 fixed it.
- **Spilled records need no folding.** See the results.

## After folding and the shorter journal (2bc69a0a)

One run each, on a machine that ran nothing else. All were valid, with no wrong answer.

| Run | At c41a1cd8 | At 2bc69a0a |
|---|---|---|
| 16 MiB of records | 0.016 fetches a query, 123 MB/s | 0.011, 33 MB/s |
| Dependent steps, p99 | 65 ms at 4,000 queries/s | 10.4 ms at 2,000, so the two do not compare |
| Reboot: reading the journal; replaying 1 GB of log | 4.4 s; 6.8 s | 0.3 s; 5.4 s |

The replay of the log is what keeps a reboot from its goal of 5 s.

## The replay's wait for a timer was not its limit

A profile of a reboot at a sixth of the size, on a busy machine, had the tier's thread running for 2.6 of 7 s. A catch-up waits once 8 MiB of journal blocks are queued, and the journal's writer
emptied the queue only every 100 ms, which allows about 80 MB/s. It now writes each block as it fills, and `catch_up_does_not_wait_for_the_journal_interval` shows the wait in virtual time.

**That gained nothing measurable.** In one valid run of `ssd-reboot` at a4f7917a, the replay of 1 GB took 7.3 s, the tier served after 9 s, and fetches a query were under 0.06 from 11 s on.
The 5.4 s above were on another host, and the two builds did not run side by side. This host made the run's vCPUs wait for 498 s in 224 s, although only 0.1 cores were stolen in the measured seconds.
The tier wrote only 50 to 66 MB/s, so the timer would not have bound it.

In the first 4 s the tier's thread ran for 2.7 s, and the workers for 9.2 s, on the same four cores. Of the thread's time, 27% was in `advance_position`, which has the index lookups, and 25% in `memmove`: appends
to 4,500 buffers, and their growth by a quarter at a time. So the goal needs the replay on several threads, or pages that are served before it ends. Neither was built.
