# Reading stored pages

## The problem

Every benchmark read pages that a page node computes from a seed, so none used its disk. With 6.1 GB really written and a node
limited to 1 GiB, release 0.4.0 showed three faults.

| Fault | Measured | Cause |
|---|---|---|
| Queries starve commits | Under a limit of 3,000 reads/s on each disk, 84% of commits failed and queries fell to 1,100/s. With the probe disabled by seccomp, none failed and 6,500/s were served | The probe of the page cache was `preadv2(RWF_NOWAIT)`. It returns `EAGAIN` on a miss, but starts the read first. Every fetch reached the device before the priority queue and the deadline check |
| Rewrites fail requests | At 79 MB/s of whole pages, 17 to 40% of commits and 9 to 22% of queries failed | A fetch applied every run from the oldest, so it read each image that a newer one had replaced |
| A fetch is expensive | 60 us of CPU, against 21 for a computed page | A thread for each read, a second pass over the runs on that thread, and the page cache's allocation and reclaim |

## Where blocks are cached

| Option | Verdict |
|---|---|
| Delete the probe, and send every block to the storage queue | Rejected. Blocks in memory would wait behind those of a saturated disk |
| `O_DIRECT` only, and a block cache in the process | Not built. It saves two system calls for each cached block. But it needs a size, and no default suits both one node on a large machine and 32 on a small one. Flushes and merges would also have to fill it |
| The kernel's cache, probed by `cachestat` | Not built. It needs Linux 6.5, so older kernels would have kept the bug |
| The kernel's cache, probed by `mincore` on a mapping that is never touched | **Chosen** |

Readahead is off for runs. The test machines' disks have 8 MiB of it, which a merge or two adjacent fetches would put in the
device's queue. Merges and listings read 256 KiB at a time instead.

## From the newest run back

A read keeps the writes that it has seen and a bit for each byte that they cover, and stops when the requested range is covered. That
includes whole images, discards, and the few bytes that a commit fetches.

- Folding each run into a `Patch` would have needed no bitmap, but a fold is quadratic in a page's separate ranges.
- A waiting read holds only weak references to runs. Otherwise a slow disk would keep replaced runs open, and a worker would then
  free gigabytes when it dropped the last reference. If a run is gone, the read starts again.
- A read's blocks are read one after another, since only a block can tell whether an older one is needed. It keeps its slot of the
  storage queue for all of them, so that an overload does not discard reads that are half done.
- A block that started with an 8 KiB checkpoint used to take 16 KiB of other pages' entries too. A new page now ends any block of
  2 KiB. The file format is unchanged.

## Reading the device

Each worker has an io_uring, and falls back to a thread for each read. A process under a seccomp filter does not try io_uring, since a
filter can end it on `io_uring_setup`. A minimal batched reader with `O_DIRECT`, CRC and copy had cost 6.6 us a read, and foyer 0.22.6
24 to 34, so no cache library was used.

These are single runs of 4 s on a 32-core AMD EPYC machine whose host withheld about 2 cores. Two page nodes with four workers, 5 GB and
800 MiB each, served 49,000 fetches/s of uniformly drawn accounts. The figure is all of their CPU time.

| Reads that miss the page cache | us a fetch |
|---|---|
| None: computed pages | 24.1 |
| io_uring, `O_DIRECT` | 46.7 |
| io_uring, through the page cache | 59.0 |
| io_uring, `O_DIRECT` unless the block was read within the last 65,000 reads (**chosen**) | 46.8 |
| The same with `IORING_SETUP_COOP_TASKRUN` | 46.7 |
| The same at 69,000 fetches/s, which saturated the disk | 45.7 |
| A thread for each read, through the page cache | 192, and it served only 36,000/s. Threads now use `O_DIRECT` too, which was not measured |

`O_DIRECT` alone would never cache a page after a reboot, although 40 cold replicas fetch the same ones. Caching on the second read
cost nothing here. Always caching blocks under 8 KiB was tried only beside the commits of the next section, whose load hid any effect.

**The goal of 25 us is missed.** A computed page already costs 24, and the disk adds 23 where the minimal reader needs 6.6. That reader
had 32 reads in each system call. Here a worker has 6,000 reads a second, so the likely cause is that most of them pay for a submission
and a wake-up of their own. On a busy Intel machine, with 1.7 GB and 39,000 fetches/s, a fetch took 30 us with four workers on each
node and 25 to 26 with one. No function has over 6% of the profile.

Zeroing buffers, copying and the bitmap were about 11% of the first profile. Buffers are now reused, and a lone whole image is
neither copied again nor entered in the bitmap. That change was not measured by itself.

Not tried: holding submissions and completions for about 200 us to batch them, which needs `IORING_SETUP_DEFER_TASKRUN` and adds that
time to every fetch; and sending connections to fewer workers while the load is low.

## Commits that fetched whole pages

The first run of `payments-stored` was not valid. Commits alone took about 30,000 reads of the disk a second, their p99 was 50 to 96 ms, and
nearly all queries failed. With 80 MB/s of rewrites added, 24% of commits failed. The host withheld 8 cores, but a quieter run had a
commit p99 of 28 ms.

The guess had been that commits fetch only a few bytes, which the newest run has. But the primary fetches a page whole from its fourth
recent miss, and its table remembered 524,288 misses for any size of cache. Each of the 123,000 payers reached four misses, and
was evicted from the 16,384 frames before its next payment. The table now has about one slot for each frame, which changes nothing from 4 GiB up.
At a third of the size and 20,000 commits/s, the primary then made 2,800 fetches a second.

It needs so few because a payer recurs within seconds, and the primary's tail of the log still has its balance. With `log_memory=16MiB`
it makes about 38,000 fetches a second, as at full size, and the page node reads its disk 12,000 times a second beside 10,000 queries/s.

At c27bfe70, three full-size runs on an idle machine met every condition of a valid run at 10,000 and at 20,000 queries/s, with a commit p99 of at most 9.4 ms and a snapshot age of 1.8 ms.
A fetch cost 55.5, 54.8 and 47.7 us. Rewrites failed no request, but in two runs the commit p99 beside them was 92 and 105 ms. The log and the page nodes shared one disk.

## Results under faults

All on a shared machine with a load average of 35 to 90.

| Test | Before | After |
|---|---|---|
| `tests/bugs/manual/saturated_page_disk_fails_commits.py` | 65% of commits fail, and 154 queries/s succeed | None fails, and 1,393 queries/s succeed |
| 80 MB/s of rewrites for 23 s on 1.7 GB, beside 2,000 payments and 2,000 queries a second, with the log in memory | Not run | No request fails. Query p99 is 8.4 ms, and commit p99 10.4 |
| 3,000 reads/s on each disk, with 1,000 commits and 14,000 one-page queries offered a second | 84% of commits fail, and 1,100 queries/s succeed | None fails, and 7,526 to 7,826 queries/s succeed, in three runs |

The matrix's `page-disk-bytes` failed two of the four runs that had ideals. In one, the misses had 74% of their ideal, and in an earlier one
recovery took 4 s. Other tests used the same disk during both, but that was not shown to be the cause.
