# Seams for other tiers

## Problem

Reads between peers, readers of shared memory and a tier on a local SSD were about to be built at once. By a reading of release 0.4.0, all
three would edit the same files:

- A load had one source and no "absent" reply. An older image counted as corrupt, and the tail's records were chosen before any reply.
- A metric's name stood for a base's origin in control flow.
- Admission and congestion assumed that every image came from the page service.
- Nothing outside the cache heard of changes, and no read was free of side effects.
- The readers' scalars were spread over three structs, and a hit could not run without writing.
- The admin port had room for one framed service.
- The crate had three cycles of files, the largest of ten. Most went through one struct that held everything.

## Structure

`frames/` is now only the memory protocol, and `pool/` allocates. The struct is split by the lock, into `CacheContext` and `CacheState`.
`miss/` needs only the context and does no I/O, and `read/` drives it. [The architecture](../../docs/internals/cache.md) has the layers.

The simulation showed that the moves changed no behavior. After each of them, and after adding copy sources, `porthold-sim --seeds 1000 --coverage`
gave the same 195 counts as before, among them the loads of each kind, the refusals and the timeouts. Only `cache_reads_total` differed, as it
does between two runs of one build.

| Before | Now |
|---|---|
| A frame's stamp | Its state |
| Survivors | The stale generation. `ReadSource::SurvivingImage` and its metric are public, and keep their names |
| A frame's pin | A guard. A pin now only retains an LSN |
| Restored frames | Inherited frames. A restore is now only that of a database |
| Ticket | Removal count |

## Copy sources

These choices were made by reasoning, and the alternatives were not built.

| Choice | Alternative | Reason |
|---|---|---|
| `may_contain` runs for a read's misses before it takes the lock | Ask when the load needs a base | A page that no source has would cost another hold of the lock, and admission needs the answer first |
| The plan never changes. An older copy gets one more interval from the tail | Plan again from the copy | A copy can still fail when its records are applied, and the next source then needs the first plan |
| A copy that the tail does not reach is used only if the page service is no newer | Always read the log for it | A log read costs as much as a fetch, so the copy would move load to the log and save nothing |
| The cache enforces each source's timeout, with one sorted set and one task | Trust `Source` to reply by the deadline | A stuck disk would stall reads. A task for each request would cost more than the set |
| A late copy is ignored | Use it if it beats the fetch | The fetch has been sent by then. A source that wants to hedge fails early instead |
| A copy that ends above the read's LSN is invalid | Cut it there | A record may fold several changes, and cannot be cut |
| A miss that an overloaded page service would refuse is admitted for a copy, and refused if it gets none | Refuse it first, or admit it for good | The first wastes the tiers when they matter most. The second lets an empty tier defeat admission |

A fetch's latency counts from when the load turns to the page service. Otherwise a silent source would look like congestion, which stops
readahead and prewarm.

## Observers

`Loaded` is sent under the hold of the lock that proves an image current, with the records applied since. So an observer needs no proof of its
own against a fetch that a write has overtaken. `Published` is sent before the LSN becomes visible, so a tier is never asked for an LSN that it
has not been told of. That costs replay one more hold of the lock for each publication, if the cache has an observer and is not in shared memory.

## Deliberate breaks

In 30% of the seeds, nodes get a source that replies in every wrong way, and a tier built only from events. Of 1,000 seeds:

| Break | Seeds that failed |
|---|---|
| The tail continues a copy that it does not reach | 150 |
| The tail omits its first record | 51 |
| A version that is too new is accepted | 125 |
| Another page is accepted | 233 |
| A gap before a copy's records is accepted | 105 |
| `Loaded` omits the later records | 107 |
| The cache does not enforce the timeout | 238 |

## Cost

Nanoseconds in five alternating runs on an idle 32-vCPU AMD EPYC VM, with no copy source: the median, and the range. Hits are from
`hit-path --gibibytes 1 --caches porthold --single-thread --runs 2`, and misses from `miss-path`.

| Read | aeea25cb | 53fd38d8 |
|---|---|---|
| Hit, uniform | 81 (73 to 119) | 102 (98 to 106) |
| Hit, Zipf | 75 (71 to 90) | 86 (81 to 93) |
| Hit, one page | 7.7 (7.7 to 7.9) | 7.8 (7.8 to 7.8) |
| Batched hit, uniform | 33 (29 to 45) | 37 (32 to 39) |
| Batched hit, Zipf | 34 (31 to 39) | 33 (32 to 35) |
| Miss, 1 thread | 1,351 (1,326 to 1,392) | 1,409 (1,286 to 1,468) |
| Miss, 4 threads | 3,240 (2,945 to 3,712) | 3,623 (2,828 to 3,958) |
| Miss, 4 threads, shared memory | 3,491 (3,199 to 4,064) | 3,591 (2,933 to 3,615) |
| Fragment, 1 thread | 682 (629 to 750) | 726 (711 to 808) |
| Fragment, 4 threads | 1,907 (1,759 to 2,215) | 1,972 (1,515 to 2,199) |

The ranges overlap, but single hits that miss the processor's caches look slower. On a busy machine they did not: 79 ns against 90. Their code had three
more loads, of the pointer to the control block. A hit now keeps that pointer in a register (e34a1f4b).

Three later alternating runs, on a host with varying steal time, do not show that this closed the gap. Most medians are 9 to 17% higher,
and the ranges overlap except for the miss on one thread.

| Read | aeea25cb | 9cab7178 |
|---|---|---|
| Hit, uniform | 88 (78 to 111) | 100 (100 to 109) |
| Hit, Zipf | 78 (72 to 87) | 87 (81 to 91) |
| Hit, one page | 7.7 (7.7 to 7.7) | 7.6 (7.6 to 7.9) |
| Batched hit, uniform | 32 (30 to 41) | 34 (31 to 37) |
| Batched hit, Zipf | 33 (30 to 39) | 33 (32 to 36) |
| Miss, 1 thread | 1,306 (1,274 to 1,355) | 1,448 (1,400 to 1,548) |
| Miss, 4 threads | 2,952 (2,781 to 3,569) | 3,455 (3,132 to 3,663) |
| Miss, 4 threads, shared memory | 3,546 (3,287 to 3,582) | 4,066 (3,132 to 4,308) |
| Fragment, 1 thread | 610 (601 to 859) | 667 (642 to 717) |
| Fragment, 4 threads | 1,626 (1,532 to 1,670) | 1,852 (1,614 to 2,083) |

Splitting the load first cost a fragment about 100 ns on the busy machine, in calls that each copy hundreds of bytes. Those are now inlined, and a source's index is a word.

The new seeds also exposed a flaw in the simulation. A crash dropped relay sockets in an order that depends on process-wide task ids, so seed 400 gave two
different traces in 24 of 40 runs. A crash now wakes the channels first, and it does so in none.

## Not done

`FrameReader` still uses acquire loads. Rust guarantees only relaxed ones on a read-only mapping, but a load and a fence would slow hits on ARM,
so that change belongs with the first reader that has such a mapping. The control block, the buckets and the undo ring are still private memory.
