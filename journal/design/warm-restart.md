# Warm restart from shared memory

## Problem

Refilling forty 48 GB caches is 250 million fetches. The frames should outlive a SIGKILL, at no cost to
hits and with no risk of a torn or outdated page.

## Huge pages

Shared memory has transparent huge pages off on most systems, and a random access without them is about
50% slower. Wrong guess: that this forces a choice between a fast hit and a warm restart.
`MADV_COLLAPSE` (Linux 6.1) works on tmpfs whatever the system setting, so the thread that commits memory
ahead of use also collapses it.

`experiments/hit-path`, 8 GiB, 12 threads, two runs on a shared 32-core VM, before the hit path was tuned:

| Millions a second | Private memory | Shared memory |
|---|---|---|
| Uniform reads | 53.2, 50.7 | 54.1, 50.9 |
| Uniform reads, batched | 143, 144 | 134, 141 |
| Zipf reads | 76.6, 79.9 | 79.7, 74.4 |
| Replayed commits | 0.51, 0.53 | 0.45, 0.46 |

Hits cost the same, and replay pays about 12% for the checksum. So it is on by default in a node.

## Validation

| Risk | Defense |
|---|---|
| A kill in the middle of a write | The frame's sequence number is odd, or its checksum fails |
| Corruption | A checksum of the bytes, page, LSN and generation, verified on first use |
| Another database, layout or boot | They seed every checksum |
| Part of a commit applied | A frame above the last published LSN is dropped |
| Changes during the downtime | The log's page sets; a changed frame is only a base to roll forward |
| A downtime past `log_retention` | The page sets fail with `TOOOLD`, and every frame is dropped |
| A full tmpfs (SIGBUS) | Space is reserved with `fallocate` before use; without it the cache stops growing |

A CRC of the whole page for each change would read 8 KiB of cold memory, about 1 us, which is more than
the rest of replay. The checksum is instead a sum of hashes of 64-byte blocks, so a change updates it from
the blocks that it touches.

A frame's stamp holds a generation and flags, and the hit path compares the whole word. So stale,
unverified and read-ahead frames all leave the hit path through the one comparison that it already had.

## The first second

The hit ratio seemed to take 3 to 4 s to return. Part of that was the measurement: one sample a second, from which only a
whole warm second counted. Samples are now 100 ms apart after a restart. The first version of that counted a sample of the
old process, and reported 0 ms. The second accepted one lucky sample, so the ratio must now also hold for 1.5 s.

On an idle node, linking a million frames takes 0.2 to 0.6 s. Under load no page set was read in the first second, which
points to the 1,000 yields in that work: each waits for a round of a busy runtime. Steps are now 8 times as long. A profile
also showed the threads that commit memory collapsing pages that were huge already, and each such call drains the LRU lists
of every core. They now only map what the earlier process left. The two changes were not measured apart.

| `warm-restart` with a 35 s warm-up, 25,000 queries/s, one run each | First answer | 95% of the hit ratio | Fetches until then | At the earlier rate |
|---|---|---|---|---|
| Caught up | 245 ms | 1,104 ms | 31,430 | 27,066 |
| 2 GiB behind | 300 ms | 1,203 ms | 26,256 | 23,705 |

The cache holds 1,015,808 pages. The queries that queued during the restart still take up to 1.1 s, and 42 of 275,010 timed
out in the second run.

## The lock outlived the process

A test that damages a killed compute's cache sometimes found the file still locked, although the process had been
reaped. The `flock` was on the description that is also mapped, and the kernel can tear a mapping down later, if
another task holds the address space. An immediate restart would have lost its warm cache the same way. The lock is
now on a second, unmapped description. In 72 runs of 8 kills each on 8 loaded cores, 28 kills left the lock held
before, and none in two such series after.
