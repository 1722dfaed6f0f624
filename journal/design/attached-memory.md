# Attached readers: the memory that they share

## Problem

Only the frames' headers and images were in the shared file. A reader also needs the hash buckets, the undo ring, the visible LSN, the horizon and
the node's freshness. A hit wrote the frame's usage, a new process reset the sequence numbers and could truncate the file, and 512 readers must not each
need page tables for 48 GB. A reader must never harm the cache or another reader (invariant 18). [The channel](attached-readers.md) has its own entry.

## Decisions

**The index belongs to one process.** The control block, the buckets and the undo ring are in a sealed anonymous file that dies with its last mapping. A killed node's index never
changes again, so its readers keep a consistent visible LSN, epoch and undo ring with no recovery. In the shared file they would have needed clearing at each start, and
reserved space against `SIGBUS`. The cost is that an idle reader keeps a dead node's index allocated, about 1% of the cache's size, until its next request.

**The kernel tells readers that the owner has died.** An idle thread holds a robust futex in the control block. The kernel marks it before the process loses its lock on the
shared file, and a reader checks it before and after each copy, and before it follows an undo position. So the owner's restart needs no step in the successor.

The first design (`e664820f`) had a random id in the shared file, which each new process replaced. It let `AT` reads continue through an outage, since a dead node's frames stay exact.
That assumed that only a node writes the file. The `corrupt-cache` fault damages or truncates it while the node is down, and a restarted node finds that by its checksums, which
readers do not verify. They would have returned the damaged bytes, or died of `SIGBUS`. Exact answers come first, so reads now wait for the restart.

**Holes, not truncation.** A reader that was stopped inside a copy resumes on zeros, and fails the owner check or the sequence check. Waiting for readers to leave before a shrink
was rejected, because a stopped reader would delay the node and each read would need a store. The cost is that such a reader faults in a few pages of the hole.

**Usage goes to a second file,** the only one that readers can write: 4 bytes for each frame, and the tuner's sample. Eviction moves a hint into the header when the frame comes up.
A hint can only make a frame newer and more frequent. Without the sample, the tuner would see only misses.

**The epoch is published with the LSN.** A reader sees LSNs without any message, and must later prove them to a restarted node. An epoch's id never returns, so it is the
sequence number of the pair, and an ordinary publication costs one more load.

**A cache in private memory shares only its control block.** Its frames could be in an anonymous file. But after a `SIGKILL` nobody could free that file while one idle reader mapped it,
and the next process would double the machine's use of memory.

## What loom showed

Rust allows only relaxed loads of read-only memory, so the readers' acquire loads became a load and a fence. The test that weakens each ordering then found a fence after the freshness
to be redundant, and it was removed. It also found that a bounds check on links, which another owner's garbage requires, had hidden the one failure that showed the links' ordering. Tests now assert it.

## A reader's memory

The goal is under 8 MB of private memory and page tables for each of 512 processes, on a full cache of 48 GB. These runs had `shmem_enabled=never`.

| Program | Private, kB | Page tables, kB |
|---|---|---|
| `reader_memory DIR primary 5859375 512`, which reads every 101st page | 344 | 296 |
| A C program with 92,000 random reads in each process, 0.6% of them misses | 216 | 564 |
| The same after a warm restart of the node | 216 | 684 |

Each is the largest process of one run. With 4 kB pages, a process that touched the whole cache would need 94 MB.

A hit inside the node now follows one more pointer to the control block. The function that `experiments/hit-path` times has 210 instructions, against 206 in 0.4.0.
On an idle AMD machine, three alternating runs of 0178e50f gave 132, 116 and 121 ns for a single uniform hit, against 82, 98 and 74, and 8.9 ns against 7.7 on one page. Batched hits
were equal. The cause is not shown. Besides the pointer, the three tests of the header became three branches where 0.4.0 has one. Storing each region's base address, and loading only the page's LSN, brought one page from 10.1 to 12.2 ns back to 6.6 to 8.6, against 6.2 to 8.7 for 0.4.0, in four alternating runs on a busy machine.
A uniform hit still took 178 to 258 ns there, against 212 to 289 before and 124 to 209 for 0.4.0. `miss-path` took 1,170 to 1,276 ns on one thread
against 1,264 to 1,315, and 2,592 to 3,018 on four against 2,658 to 3,696.

Separate processes cannot resolve this on a shared host. So a temporary program linked both aeea25cb's cache and that of 0.5.0, filled three of each with 1 GiB, and alternated 150 passes of 32,768 single hits.
On a busy Zen 4 machine, in three runs, uniform hits took 246 to 280 ns in both, and within a run the versions' means differed by under 1%. On 4,096 pages they differed by under 2%. Their disassembled hits have about the same length.
The 116 to 132 ns are from before the last change above. Zen 3, which has a shorter reorder window, was not measured again.
