# The measurements of release 0.6.0

Each batch ran `experiments/speed_goals.py` on a fresh, otherwise idle 32-vCPU AMD EPYC machine, and alternated with b0706209 (0.5.0), which ran first. Memory was written once during the build.
No run had a violation. Lists are in the order of the runs, and "stolen" is the cores that the host withheld.

Both builds got the same scenario files and `RUST_BACKTRACE=0`, but each ran its own `bench`. That of 0.6.0 closes failed sockets gradually, starts cold replicas sooner,
and keeps the disk's interrupts off the replicas' cores. Those are corrections of the benchmark, and their share of each difference was not measured.

## One replica: 2b23597e

This is the release's bug fixes, before its speed changes. The added checks of tokens and horizons cost no measurable CPU time.

| Case | Build | Query p99, ms | Failed queries | Commit p99 | Replica, us a query | Stolen |
|---|---|---|---|---|---|---|
| `client` | 0.5.0 | 498.9, 9.0, 215.3 | 33,883, 0, 0 | 20.6, 11.4, 17.8 | 15.1, 15.4, 15.2 | 2.5, 0.5, 1.6 |
| | 0.6.0 | 8.3, 7.4, 10.7 | 0 | 8.7, 8.1, 10.7 | 15.4, 15.5, 15.5 | 0.1, 0, 0.4 |
| `client-lag` | 0.5.0 | 1,000, 7.8, 64.6 | 104,392, 0, 0 | 18.1, 9.8, 11.2 | 17.0, 17.1, 17.1 | 1.7, 0, 0.2 |
| | 0.6.0 | 18.8, 499.7, 7.4 | 0, 3,721, 0 | 10.0, 22.7, 9.5 | 17.1, 16.8, 17.0 | 0.1, 1.5, 0 |
| `shared-memory` | 0.5.0 | 6.2, 6.7, 6.3 | 0 | 8.1, 10.1, 8.8 | 8.4, 8.4, 8.3 | 0, 0.3, 0.1 |
| | 0.6.0 | 6.2, 6.5, 6.6 | 0 | 8.2, 8.8, 8.8 | 8.2, 8.4, 8.4 | 0, 0.1, 0.1 |
| `shared-memory-lag` | 0.5.0 | 7.4, 7.3, 7.2 | 0 | 11.1, 10.1, 20.6 | 9.6, 9.6, 9.5 | 0.5, 0.2, 0.1 |
| | 0.6.0 | 7.2, 7.1, 6.9 | 0 | 9.9, 14.8, 9.4 | 9.6, 9.6, 9.5 | 0.1, 0.1, 0 |

The differences follow the stolen time, so none is a gain. No change was made for one replica.

## The fleet: 91e35a77

| Case | Build | Query p99, ms | Failed queries | Commit p99 | Replicas, us a query | Fetches a query | Stolen |
|---|---|---|---|---|---|---|---|
| `steps` | 0.5.0 | 43.2, 16.2, 16.3 | 0 | 22.6, 9.3, 9.5 | 768, 818, 817 | 0.01 to 0.03 | 1.3, 0, 0.1 |
| | 0.6.0 | 18.7, 9.7, 10.2 | 0 | 33.7, 9.6, 9.8 | 985, 1,002, 1,007 | 0.01 | 2.2, 0, 0 |
| `reports` | 0.5.0 | 122.6, 43.2, 44.5 | 6, 0, 0 | 26.6, 15.4, 16.9 | 794, 874, 878 | 1.3 to 1.6 | 0.1, 0, 0 |
| | 0.6.0 | 17.6, 18.9, 16.8 | 0 | 9.7, 9.2, 9.0 | 681, 682, 683 | 1.3 | 0 |
| `replacement` | 0.5.0 | 21.2, 15.0, 16.0 | 0 | 11.4, 9.2, 9.5 | 1,308, 1,281, 1,288 | 0.11 | 0.2, 0, 0 |
| | 0.6.0 | 9.0, 9.1, 8.8 | 0 | 8.4, 8.5, 8.6 | 1,103, 1,107, 1,106 | 0.09 | 0 |
| `restart-resp` | 0.5.0 | 1,000 in each | 5,070, 3,930, 3,632 | 77.2, 44.9, 50.5 | 752, 766, 763 | 1.4 | 0 |
| | 0.6.0 | 620, 453, 462 | 834, 541, 388 | 21.8, 17.2, 20.2 | 714, 727, 716 | 1.5 | 0 |
| `restart-client` | 0.5.0 | 689, 671, 416 | 795, 646, 22 | 50.4, 23.9, 43.2 | 757, 744, 775 | 1.4 | 0.2, 0, 0 |
| | 0.6.0 | 323, 335, 281 | 1, 161, 9 | 12.2, 24.8, 13.6 | 694, 680, 688 | 1.4 to 1.5 | 0.1, 0, 0 |
| `restart-10-cores` | 0.6.0 | 1,000 in each | 7,553, 8,960, 7,454 | 11.1, 11.2, 11.2 | 576, 580, 578 | 2.5 | 0, 0.1, 0 |
| With `peer_reads=false` | 0.6.0 | 1,000, 1,000, 626 | 6,571, 9,055, 1,013 | 12.6, 11.6, 12.1 | 600, 603, 568 | 3.0 to 3.2 | 0.1, 0.1, 0 |

0.5.0 also failed 7,523 commits in its first `steps`, and 891 in its second `reports`. No other run failed one.

**The changes were chosen on an Intel Xeon machine, where every figure is better.** There `scattered-reports` had a p99 of 9.4 to 9.7 ms and the restart through `resp` failed 64 to 93 queries.
Both workloads are near the replicas' capacity, so slightly slower cores probably explain the difference.

The README plots the only full run of `restart-resp` at 1710cc74 on the Xeon: 12 failed queries, a commit p99 of 11.4 ms, and no stolen time.

## What stands in the way

| Goal | Obstacle | Measurement |
|---|---|---|
| No failure in a mass restart | The cores are full for 1.4 s, and a query's timeout is 1 s from before any replica runs | [restart-cpu](restart-cpu.md#the-last-failures) |
| The same on separate machines | Stolen time, and peers that lose in the first 2 s even on healthy machines | [separate-machines](separate-machines.md#release-060) |
| Peers lose nothing on 10 cores | Not examined with lag. They are still used there, and save a fifth of the fetches | The last two rows above |
| Joins in 10 ms | 45 us of work for each step, with whole pages between peers | [peer-read-costs](peer-read-costs.md#one-poller-for-each-thread-and-one-worker-for-each-replica) |
| `client` at its rates in every run | 4% of spare CPU time | The first table |

## Not measured

The overload matrix, although fetches now queue by deadline and [one run of `overload`](restart-cpu.md#the-last-failures) lost a tenth of its queries. Also `fleet-cache`, the SSD tier, `resp` on one replica,
TLS on one machine, a long lag with the log on a disk, and 0.5.0 under that lag on the same machine.

## With the deadline order

Commit 1710cc74 alternated with b0706209 on a quiet AMD EPYC machine, three runs each. These replace the figures of 91e35a77 and 2b23597e in the manual. No answer was wrong.

| Case | Commit | Failed queries | Commit p99, ms | Query p99 from 5 s on, ms | Cores withheld |
|---|---|---|---|---|---|
| `restart-resp` | 1710cc74 | 258, 353, 1,690 | 19.4, 21.9, 23.1 | 14, 13, 11 | 0.3, 0.1, 0 |
| | b0706209 | 11,631, 10,545, 5,645 | 57.2, 23.7, 40.4 | 19, 12, 13 | 0.8, 0, 0 |
| `restart-client` | 1710cc74 | 0, 0, 1 | 18.0, 16.4, 18.1 | 11, 10, 10 | |
| | b0706209 | 425, 137, 34 | 50.8, 42.2, 24.3 | 12, 10, 11 | |

At 250,000 queries/s through the client library, query p99 was 7.7, 7.4 and 7.4 ms, at 15.4 to 15.5 us a query. On b0706209 it was 16.3 (with 0.4 core withheld), 7.5 and 7.4 ms.

## After the fixes of outages

Commit 06f46ae0 alternated with 760d1e31, which ran first, on a quiet 32-vCPU AMD EPYC machine, three runs each. The step that writes memory beforehand timed out before it had written 96 GiB. No run had a violation.

The main job shows no cost. The differences in `client` follow the stolen time. No commit failed.

| Case | Commit | Query p99, ms | Failed queries | Commit p99, ms | Replicas, us a query | Stolen |
|---|---|---|---|---|---|---|
| `client` | 760d1e31 | 16.9, 8.4, 17.8 | 0 | 11.7, 9.1, 12.3 | 15.4 in each | 0.4, 0.1, 0.4 |
| | 06f46ae0 | 10.1, 7.1, 8.5 | 0 | 8.2, 7.9, 8.4 | 15.5, 15.4, 15.4 | 0 |
| `restart-resp` | 760d1e31 | 580, 506, 483 | 255, 39, 30 | 19.4, 30.2, 22.7 | 712, 722, 715 | 0.1 in each |
| | 06f46ae0 | 408, 584, 468 | 1, 282, 46 | 32.2, 22.3, 21.0 | 718, 742, 715 | 0 |

`tests/bugs/manual/untagged_overload_collapses_commits.toml` offers 200,000 commits/s through `resp` for 6 s. That is 1.5 times the peak of 130,000 that the scenario states, which was not measured again.
The worst second has 83% of that peak, and had 18%. It has 73% of the best second of 06f46ae0. No commit failed from 2 s after the overload in either build.
**That gain is not in the release:** 350bdf9c [undid the fix](../bugs/compute/untagged-overload-collapses.md), which refused ordinary bulk loads and payments.

| Commit | Successes in each second, thousands | Failed in the next two seconds | Stolen |
|---|---|---|---|
| 760d1e31 | 135, 78, 31, 37, 62, 100 | 6,745 and 725 | 0.02 |
| | 174, 84, 61, 48, 55, 72 | 12,377 and 653 | 0.04 |
| | 172, 123, 31, 23, 34, 70 | 13,976 and 2,187 | 0.06 |
| 06f46ae0 | 126, 108, 130, 127, 119, 126 | 879 and 0 | 0.10 |
| | 121, 142, 129, 133, 136, 147 | 0 and 0 | 0.03 |
| | 129, 121, 112, 139, 141, 126 | 827 and 0 | 0.01 |

`bench` marked those six runs invalid, and every `restart-resp` but the first of 760d1e31. Its reasons were not recorded.

`porthold bench overload` failed no commit, and no query from 2 s after the overload:

| Commit | Queries/s answered during the overload | Failed hot queries | Stolen |
|---|---|---|---|
| 760d1e31 | 14,079, 13,932, 13,859 | 10,042, 10,432, 9,984 | 0.05, 0.02, 0.03 |
| 06f46ae0 | 15,110, 15,260, 14,991 | 1,878, 1,718, 1,937 | 0.02, 0.03, 0.02 |

The runs with a 48 GB cache are in [bounded-cache-operations](bounded-cache-operations.md#on-a-quiet-machine).
