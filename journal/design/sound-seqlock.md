# A sound sequence lock, and what safe code could break

## Problem

A reader copied a frame with a plain `memcpy` while the writer held a `&mut [u8]` to it, and likewise in the undo
ring. That is undefined behavior even though a torn copy is discarded. Shuttle ran over the standard atomics, so
it checked interleavings and no ordering, and its four tests passed if every read missed.

## The copy

Both builds in one process, alternating, 2 GiB each: the median of 200 passes, in nanoseconds, on a 32-core EPYC
VM with a load average of 20 to 60. Each cell is the first release, then the option. `hit-path --single-thread`
measures the same reads in one build.

| Read | 8-byte atomics, hot page | 8-byte atomics, uniform | Assembly, hot page | Assembly, uniform |
|---|---|---|---|---|
| 64 bytes, constant length | 9.3, 19.0 | 253, 344 | 12.0, 12.2 | 247, 249 |
| 120 bytes | 11.7, 25.0 | 289, 458 | 15.9, 15.2 | 289, 278 |
| 8 KiB | 119, 668 | 1,760, 2,960 | 125, 125 | 1,717, 1,689 |
| 120 bytes, in batches of 16 | 16.8, 31.3 | 91, 103 | 16.8, 16.6 | 87, 88 |

Two more runs of the assembly agreed within 5%, except for one run's uniform 120-byte reads (8% faster), batches
(9% slower) and 8 KiB reads (13% slower). Instructions for a hit, by Callgrind: 111 and 109 at 64 bytes, 144 and
142 at 120 bytes, 207 and 210 in a batch.

So x86-64 uses inline assembly, which the compiler must treat as unknown code and which behaves as bytewise
relaxed atomics. Up to 64 bytes it is a few moves, and above that a call of `memcpy` from inside the block.
**Other processors use the 8-byte atomics, and pay the left columns.** The same call would work on AArch64, but
no Rust standard library for it was available to test with.

What failed on the way:

- Eight inline vector moves for 65 to 128 bytes made uniform 120-byte reads 20% slower than the library's `memcpy`.
- The branch on the length cost 9 instructions in spills. Not looking the header up twice paid for them.
- Loading undo entries through vector registers made old reads about 20% slower. They now go to integer registers.

## The write

`PageMut::modify` returns a `&mut [u8]`, so it now lends a staged copy, which is stored before the next access. That
made replay 10 to 16% slower for 64-byte changes. `PageMut::write` needs no copy, and `PatchRedo` uses it. An
engine whose `Redo` calls `modify` pays for the copy.

Replay was then still 12% slower in `hit-path`, with fewer instructions than before. Its time goes to one loop of
prefetches, and the guard against panics had put a second indirect call in that loop. Predicting first and then
prefetching more than recovered it. Millions of commits a second at 8 GiB, the median of four passes, with both
builds running at once: 0.71, 0.84, 0.70, 0.80 before, and 0.79, 0.87, 0.84, 0.86 after.

## What else safe code could do

| Fault | On the first release's code | Fix |
|---|---|---|
| Any reader applies and publishes | It compiled | One `CacheWriter` |
| `Redo` panics, and the engine catches it | Later pages of the chunk were served without their change | The panic becomes an error for that page |
| `clear` runs in a destructor during any panic | `thread::panicking()` marked unlinked frames as linked, and they were listed as resident | A frame is poisoned before `Redo` runs, and restored after |
| 2^32 leaked guards | The pin count wraps, and replay writes under a guard | No pin above 2^31 |
| 2^29 skips, summed over restarts | The generation wraps to that of unlinked frames | The file is emptied at half, and a process panics before the end |
| Publishing LSN 2^64 - 1 | The order check of `apply` overflows | It compares without adding |
| A reader follows a new hash link | Relaxed, so it could see the next link that an earlier process left, and index out of bounds | Release and acquire |

The second and third were reproduced on the old code. The pin test fails with the limit removed, and loom finds the
last with either ordering relaxed. The other two come from reading the code.

## Loom

Loom's atomics cannot live in mapped memory, and creating one inside a thread is a race to loom. So each execution
creates a pool of them, and an address takes one at its first access. The real `Cache` and `CacheWriter` then run
unchanged in `cargo test`, with no second build, and so no separate crate was needed. A guard's plain read is an
`unsync_load`, which makes loom report any store that races with it.

The shim records the source location of each ordering that is not relaxed. The test then relaxes each in turn and
requires a failure: 17 of 18 fail. The exception is the acquire fence in `pin`, which the memory model needs only if
sequentially consistent operations take effect in another order than they execute.

Limits: one reader, two preemptions, and no scenario for promoting survivors or releasing memory. Loom treats
sequentially consistent accesses as acquire and release, so the shim makes such a load read the newest store once
the address has had such a write. Exploring a reader's retries did not finish in 150 s. A failed attempt has no effect,
so they are skipped, and the test takes about 10 s.

The Shuttle tests now count hits on the newest version, on older ones and by guards. All four fail if reads miss.

Miri was not run: neither installed toolchain has it, and neither conda-forge nor Debian packages it.
