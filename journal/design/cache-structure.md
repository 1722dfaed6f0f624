# The cache's structure: lock-free hits, one lock for everything else

## Problem

A hit must run near the memory system's limit on many threads while replay changes 120,000 pages a
second. A read one microsecond behind replay must still be exact, and a fetch must never install an
old image over a change. The peers lose on the first point: every quick_cache, moka or foyer hit
writes a shared line (a reader lock or a reference count), so one hot page runs at 2 to 17 million
reads/s on 12 threads.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Reader protocol | A sequence lock in each frame; the reader copies its slice out | Epoch or hazard pointers need a new image for each write: 1 GB/s of copying at 30,000 commits/s. Not built |
| Writer protocol | One mutex for replay, planning, install and eviction | Sharded locks. The undo ring, the tail and the policy each want a single writer, and one lock makes the argument against stale installs one sentence. The cost is a ceiling on misses, measured below |
| Hash table | Chains of frame indexes, 4 buckets a frame; only a hint, since the reader validates the frame | Open addressing needs an overflow and a resize protocol that readers can see |
| Older versions | Undo entries in a ring, a whole image every 64 entries, skew-binary jump pointers between images | Undo entries alone: 300,000 steps for a page at 60,000 writes/s and a 5 s old snapshot |
| Zero-copy guards | A pin count, and copy on write when replay meets a pin | Waiting for the guard stalls replay |
| A fetch that a write overtakes | At install, under the lock, apply the tail's records above the image's interval. If the tail cannot prove that it has them all, do not cache | Queueing records behind each fetch (Socrates) makes replay look up the in-flight table for every change. The tail is needed for roll-forward anyway |

Rust has no bytewise atomic copy, so the optimistic copy is a plain one whose result is discarded
unless the sequence number proves that it did not race. That is formally a data race, as in every
sequence lock in Rust, and the reason that Miri is not used on it. Shuttle runs the real code instead,
with a scheduling point at each atomic and in the middle of each copy.

## Tuning

`experiments/hit-path`, 8 GiB resident, 12 reader threads, replay at 30,000 commits/s, on a 32-core
EPYC VM that was also compiling. Millions of reads a second, two runs each.

| Step | Uniform | Uniform, batched | Zipf 0.99 | One page | quick_cache, uniform |
|---|---|---|---|---|---|
| First version | 53.2, 50.7 | 143, 144 | 76.6, 79.9 | 1,109, 1,143 | 32.2, 29.8 |
| Loop-free path for the first frame of a chain | 59.3, 64.0 | 169, 161 | 82.8, 87.2 | 1,288, 1,245 | 31.1, 35.6 |
| The same with 8 buckets a frame (dropped) | 58.5, 59.6 | 166, 162 | 80.6, 77.0 | 1,286, 1,333 | 29.6, 26.9 |

The profile of the first version had 24% of samples on the header load and 37% on the image load, and
about 125 instructions a read. The two loads are independent, so the rate is set by how many reads fit
in the reorder buffer. Wrong guess: that hash collisions (12% of lookups) were the cost. Halving them
gained nothing, since the bucket array then misses the last-level cache more often.

Replay with every page resident ran at 0.48 to 0.53 million commits/s. It prefetched the bucket and
the header but not the bytes being changed, because the cache cannot parse a record. Adding
`Redo::predict_range` gave 1.22 to 1.33 million, by itself.

A page at 60,000 writes/s read up to 5 s back: p50 1.6 us, p99 7.1 us, with no tuning.

## Checking the tests

Each line was broken on purpose, and the break was then reverted.

| Break | Caught by |
|---|---|
| Install ignores the tail | All four `fetch_completed_after_*` tests and the model test |
| The reader does not recheck the sequence number | Shuttle: frames reused, cache resized |
| A pin does not recheck the sequence number | All four Shuttle tests |
| The undo reader does not recheck the ring's live position | Shuttle: ring wraps, cache resized |
