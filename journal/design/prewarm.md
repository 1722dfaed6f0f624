# Prewarm

## Problem

A cold cache refills at the rate of its own misses, so a lightly loaded replica stays slow for long. A list of
hot pages can refill it as fast as the page service allows. But forty replicas that do so together can cause
the overload that they are recovering from.

## Design

| Question | Choice | Alternative, not built |
|---|---|---|
| What is shared | Page numbers, loaded through the ordinary miss path. No list can cause a wrong read | Images from a peer would spare the page service, but are a new source of pages to prove correct |
| Transport | The admin port, which has credentials, TLS and a check of the node's identity | A RESP command would put a scan of the frames behind an event loop |
| Encoding | Zigzag deltas in order of use: 1 byte for a consecutive page, at most 5 in 390 million | A sorted set is smaller, but loses the order |
| Pacing | Rounds of 8 to 512 parallel fetches, at least 10 ms apart on average. Growth is additive. A round halves, and is followed by 100 ms of sleep, after a refused demand fetch, a doubled average latency or a slow round | A fixed rate is too slow for one replica or too fast for forty |
| A list from the other role | Only the pages in repeated use | Most of the primary's pages are payers, read once |

## Measurements

These are scaled-down runs of a development build, with the whole cluster and the load generator on 2 cores of an
AMD EPYC that other work was also using. Latencies are therefore noise, and only counts and seconds are reported.
`docs/performance.md` has the full-size figures that exist.

**One cold replica, with a warm peer.** The time is to the end of the first second with 95% of the earlier hit
ratio. The two settings ran alternately.

```sh
porthold bench prewarm --seed N --set prewarm=BOOL --set cache_size=128MiB --set commits_per_second=100 \
  --set queries_per_second=200 --set warmup=9s --set duration=18s --set fault.0.at=11s \
  --set workload.phase.0.until=8s --set workload.phase.0.queries_per_second=1500
```

| Seed | With prewarm | Without |
|---|---|---|
| 1 | 2 s, 4,436 fetches | 7 s, 4,503 fetches |
| 2 | 2 s, 5,859 fetches | 8 s, 4,894 fetches |
| 3 | 2 s, 5,269 fetches | 11 s, 6,537 fetches |

The number of fetches is about the same. Prewarm only makes them earlier, so its gain is the ratio of its rate
to the rate of demand misses. A replica that already misses 50,000 pages a second gains little.

**Eight replicas cold at once,** with 64 MiB and 50 queries/s each, 300 commits/s and a page service limited to
3,500 fetches/s. The figures cover the 5 s after the restart, in two runs each.

| Prewarm | Fetches a second | Queries refused, of about 1,900 |
|---|---|---|
| Off | 2,180, 2,185 | 66, 69 |
| All of the primary's reused pages | 2,942, 2,868 | 93, 56 |
| At most 1/64 of the capacity (chosen) | 2,294, 2,354 | 38, 54 |

The wrong guess was that the pages that the primary reuses are the replicas' hot pages too. In one run, 4,189
such loads raised the total by about 3,400, so only about a fifth replaced a demand fetch. The refusals differ by
no more than between runs.

## Forty at full size

`porthold bench examples/scenarios/mass-prewarm.toml` on a 32-vCPU VM: 30,000 commits/s, a capacity of 100,000 fetches/s, and
every replica loading its own saved list. Single runs, from 4 s after the restart. The two pairs ran on different hosts.

| Rule for prefetches at the service | Prewarm | p99 of a one-page miss | Fetches a second | Replicas at 95% of their hit ratio |
|---|---|---|---|---|
| Any spare token | On | 14.2 ms | 99,000 | 40 within 16 s |
| | Off | 8.2 ms | 82,000 | 20 within 20 s |
| Only below 80% of the capacity (chosen) | On | 7.7 ms | 84,000 | 9 within 15 s |
| | Off | 7.5 ms | 83,000 | 10 within 15 s |

The wrong guess was that a reserve of tokens protects demand fetches. None was refused, but each page node's one worker was
then nearly always busy, and the pacer backs off only at twice the lowest latency. A tighter threshold there was rejected on
paper: the median moved by a quarter, and a replica learns its lowest latency during the same congestion.

The price is plain: with demand above 80%, prewarm gains nothing. The rule needs `fetch_rate_limit`, since a service without
it does not know its capacity. There only the pacer protects demand fetches, and that was not measured with forty replicas.

One cold replica beside 30,000 commits/s regained its hit ratio in 1.7 s, against 17 s without prewarm.

## Known limits

- After a downtime longer than `log_retention`, the frames in shared memory are useless but still count as a
  warm start, so no list is loaded.
- A replica asks only the computes in the cluster file that it started with, and asks once.
- A candidate's copies of the primary's pages age like any other, so some are evicted and fetched again.
