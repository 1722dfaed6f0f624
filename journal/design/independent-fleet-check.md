# The independent check of a fleet

The checker of [independent-check.md](independent-check.md) had three computes and one shard, so it reached no relay and no
shard stream. Nothing showed that its commits fetched fragments, it never checked that a conflict was justified, and its check of
a pipelined conflict depended on a failure at the right moment and had not run. Someone who wrote none of the product extended it.

**Result on `2c3e1e8`: no violation, no panic and no line of level `ERROR` in the fleet's runs.**

## Added promises and checks

| Promise | Check | File |
|---|---|---|
| P1, P3 and a linearizable `LATEST` hold on a relay's children | Every earlier check, on each of 21 computes, while relays that have children are killed, paused and isolated | `fleet.py` |
| Shard streams lose nothing | The same with three shards, whose copies are wiped after the log was truncated | `fleet.py` |
| A commit that reads a fragment sees the page's bytes | Commits with all six operations, at unaligned offsets of pages that are used a few times. Some read a page right after its discard. Every outcome is recomputed, with the failing operation at the conflict's LSN | `outcomes.py` |
| An id has one final outcome | Ids of all three kinds are repeated in their own pipeline, on a concurrent connection, and later. A conflict must repeat its operation and LSN | `outcomes.py` |
| A conflict stays final once its check is true | In one pipeline of ten, a commit of the chain overtakes its predecessor | `chain.py` |
| A restore of every directory never serves the old history | The history before the copy must pass with the lost continuation, and with the restored one. Every cache survives, and nine replicas return only once the new log is longer than the lost one | `fleet.py` |

## Runs

`python3 tests/independent/fleet.py target/release/porthold DIR --seconds 180 --seed N`, the third with
`--set roll_forward=false`. The three ran at once on one shared 32-core VM, at a load average of up to 290, so their timings mean
nothing. Each had 3 log nodes, 6 page nodes, caches of 16 MiB and 3 MB/s of filler. Six threads applied faults independently.

| Seed | 1 | 2 | 3 |
|---|---|---|---|
| Fault actions | 247 | 229 | 238 |
| Level 0 relays killed, paused, isolated | 22, 26, 14 | 23, 22, 14 | 22, 17, 20 |
| Level 1 relays | 30, 12, 22 | 17, 19, 21 | 25, 21, 20 |
| Primaries | 6, 5, 9 | 7, 5, 9 | 8, 9, 5 |
| Log nodes, and disks wiped | 10, 1, 8, 5 | 7, 3, 7, 3 | 6, 6, 6, 2 |
| Page nodes, and disks wiped | 21, 11, 9, 16 | 21, 11, 7, 13 | 18, 15, 9, 9 |
| Cold restarts of 3 to 21 computes under lag | 10 | 10 | 10 |
| Committed transfers | 176,138 | 185,489 | 114,942 |
| Recomputed outcomes | 97,768 | 103,297 | 67,887 |
| Conflicts among them | 12,439 | 13,450 | 8,391 |
| `LATEST` reads | 526,275 | 537,692 | 387,591 |
| `LATEST` and `MIN` reads | 815,372 | 832,706 | 546,388 |
| `AT` reads | 407,871 | 412,663 | 235,422 |
| Conflicts repeated in one pipeline | 1,818 | 1,899 | 1,156 |
| Conflicts repeated across failover | 1,076 | 1,036 | 929 |
| Repeats of the chain's conflicts | 1,421 | 1,510 | 962 |
| Promotions | 18 | 14 | 19 |
| MB relayed to level 2 | 1,941 | 2,023 | 1,952 |
| `relay_switches_total` | 705 | 658 | 728 |
| MB split by shard | 1,021 | 990 | 875 |
| Page copies rebuilt from a peer | 8 | 6 | 5 |
| `cache_fetch_loads_total` | 2,151,334 | 2,211,871 | 1,575,704 |
| `cache_fragment_loads_total` | 541,696 | 555,063 | 378,045 |
| Those under lag | 208,211 | 235,332 | 75,073 |
| Page sets loaded under lag | 121 | 88 | 126 |
| Saved caches dropped after the restore | 21 | 21 | 21 |
| Regions checked in the restored history | 217,612 | 213,732 | 215,384 |
| Violations | 0 | 0 | 0 |

`tests/independent/run` and `forgotten_ids.py` passed on the same commit. So did seed 11 for 150 s with `roll_forward=false` on `ade7ae7`,
and seed 12 for 180 s on `1089e6d`.

## The new checks can fail

`mutate.py` reported all 51 falsified histories, 12 of them new. These breaks were never committed:

| Break | Violations |
|---|---|
| A relay of level 1 reuses a status for 20 ms | 173 of 82,180 `LATEST` reads |
| A saved cache is accepted without its lineage | 4,929 of 171,044 regions in the restored history |
| A fragment ignores a record that leaves it all zeros, as a discard does | 1,300 of 384,052 regions, 6 of 4,063 conflicts and 22 slices |

## Wrong guesses

- The first break of fragments ignored a record without bytes, and nothing failed. That was taken for a gap in the workload. But the
  real log folds a discard into a patch, so only the in-memory log reaches that branch.
- The first runs wiped page disks and rebuilt none from a peer: the log was shorter than one segment, so it was never truncated.
  `rebuilds_total` showed that, and the filler was added. A run of 60 s can still be too short for it.
- The first restore started `primary` without a candidate. After a failover it is a replica, so nothing committed.

## Not checked

- Power loss, partial partitions and TLS: these runs are on one machine.
- A compute that keeps running across a restore. The simulation and `restored_history` cover it.
- The slab has no counter of its own. Its loads are part of `cache_fetch_loads_total`.
