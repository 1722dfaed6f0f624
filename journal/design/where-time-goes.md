# Where the time goes

## The question for separate machines

One machine cannot hold forty caches, and its replicas share their cores. With a machine for each node, where does the time of a query and of a
mass restart go, which replicas finish last and why, and do peer reads still pay when a peer is a real network away?

## Method

Both parts ran c48d2623. Each figure is from one run, and no run had a wrong answer, a lost commit or a session that went backwards.
[`experiments/time-breakdown`](../../experiments/time-breakdown) reads each process's and thread's times from `/proc`, and sorts `perf` samples into categories.

**The fleet** had the brief's 40 replicas, 390 million pages and 30,000 commits/s, with TLS and 10,000 queries/s a replica through the client library, with no
affinity. **Its caches had 24 GB, not 48,** because the largest machine had 32 GiB. The 76 machines (AMD Zen 4) and the commands are those of
[separate-machines.md](separate-machines.md#third-attempt), with two load threads. A round trip takes 2 ms, through a tunnel that uses the machine's own cores.
One run of 250 s checked 121 million queries: a cold start, two steps of rate, 2 GiB of lag from 150 s, and `SIGKILL` and a cold start of every replica at 180 s.
A second run followed with `peer_reads = false`.

**Neither run is valid.** The hosts withheld 1.4 cores from the mean replica. From 200 s of the first run and throughout the second they withheld
3 to 5 of the primary's 8, and it failed 4 to 86% of the commits. So the second run's replicas replayed less, which favors it.
An earlier start was abandoned after a minute, when the primary's machine lost 4.7 cores.

**One replica** ran `payments` on 4 cores with a 4 GiB cache, on a 32-core AMD EPYC machine that ran nothing else.

## The table

Three figures are the values that half of the replicas, 90% and the last had reached. Time is in cores, averaged over the replicas.

| Phase | Measured | Limit | Half, 90%, last | Where the time went | Why the last were last |
|---|---|---|---|---|---|
| Fleet, a query, 60 to 100 s | p50 2.3 ms, p99 122 ms. 0.50 fetches and 147 us | p99 7 ms; 37 us | Share over 25 ms: 2%, 17%, 77% | Computing 0.62, kernel 0.85, tunnel 1.10, load generator 0.68, withheld 1.40, idle 3.24. The disk was busy 1% of the time. Threads queued for a core 0.66 | Slower machines. The share follows withheld time (correlation 0.80), and the six worst lost 2.2 to 4.6 cores |
| The same, peers off | p50 1.9 ms, p99 121 ms. 0.85 fetches and 101 us | The same | 1.3%, 28%, 56% | Computing 0.45, kernel 0.56, tunnel 0.78, load generator 0.74, withheld 1.62, idle 3.61. Queued 0.24 | The same (0.84) |
| Fleet, 40,000 queries/s offered to each | 1.45 million/s served, and 9% fail. 59 us | 1.6 million/s | | Computing 0.92, kernel 1.21, tunnel 1.48, load generator 1.27, withheld 0.95, idle 2.10. Queued 1.54 | Not measured by replica |
| Mass restart: the old process ends | | | 0.14, 0.17, 0.35 s | | |
| `/ready` answers 200 | | 0.15 s | 0.23, 0.38, 0.67 s | | |
| The first second with no failed query | 288,000 fail in 5 s, and 113,000 in the next 15 | 1.2 s | 3, 5, 29 s. Peers off: 4, 5, 11 s | In the first 3 s: computing 1.14, kernel 0.73, tunnel 1.38, load generator 0.55, withheld 1.34, idle 2.81. Queued 1.08. A log node used 2.2 cores, against 0.65 before | A slower machine. The last lost 4.6 cores, and had 87,000 of the failures after 5 s |
| The first second with 99% under 25 ms | | 1.2 s | 30 s; five replicas never got there in 70 s | Each query still made 0.9 fetches and 0.8 peer reads | Slower machines: those five lost 2.3 to 4.6 cores |
| One replica, `client`, saturated | 214,000/s at 17.7 us. At 185,000/s, p50 1.8 ms and p99 18 ms, with 1.1 cores withheld | 360,000/s; 7.8 us | Workers busy 90 to 96% | Computing 2.18, kernel 1.59, idle 0.2. Of that: network 19%, wake-ups 13%, the cache 19%, commands 12%, copies 5%, checksums 4% | |
| One replica, `shared-memory`, saturated | 405,000/s at 9.2 us | 570,000/s; 3.3 us | Workers busy 92 to 94% | Computing 2.66, kernel 1.05. Of that: the cache 39%, of which 11 points spin on its mutex (in a later profile, of a80b5910); wake-ups 10%, network 8%, copies 7%, checksums 6% | |
| One replica, `resp`, 50,000/s | p50 2.1 ms, p99 9.3 ms. 76 us | 35 us | Workers busy 81 to 94% | Computing 0.93, kernel 2.70. Of that: network 40%, wake-ups 21% | |

## How the limits are counted

The unit costs were measured earlier, with minimal programs on an Intel machine: a request and its reply cost 8 us alone and 1.1 us in a batch of eight, a fetch with its
checksum and copy 3.3 us, and a hit 0.1 us.

- **CPU.** A query has four requests, eight pages and about 0.8 fetches. That is 7.8 us in batches, and 35 to 37 us when nothing batches, as with `resp` and at 10,000 queries/s. Through shared memory the node pays only for the fetches and their requests.
- **Rate.** 512 sessions, each held for 0.75 ms of fetch wait and four steps of 160 us, give 360,000/s. With one step to the node they give 570,000/s. Both are below the limit by CPU.
- **A fleet query's p99** is one round of parallel fetches: 5 ms of injected delay and a round trip.
- **A restart** needs the process to start, and 16 MB of page sets for each of 40 replicas from three log nodes at 200 MB/s, the best rate that plain TCP reached here.

## What it says

- **One replica is busy, so it needs less work.** All three interfaces are within 1.4 to 2.2 times their limit by rate, and 2.2 to 2.8 times by CPU. Sending and waking cost `client` more than the cache does.
- **The fleet's p99 is a tail of slow machines.** The mean replica is idle 40% of the time. A query that is pinned to a starved replica waits for it, so the remedy is to move or repeat that work, as the client library's hedging does for queries that name no node.
- **Peer reads saved 41% of the fetches and no time.** A peer read cost about 73 us over both replicas, because with 39 links nothing batches. Half of the remaining fetches came from misses that had bypassed the owner. A starved replica that also serves peers failed more of its own queries. [peer-read-costs.md](peer-read-costs.md) has what followed.
- **The restart's first 3 s are spent waiting,** since replicas are a third idle and ready after 0.4 s. This run did not separate the waits for page sets, log reads and fetches.

## One replica, after the changes (d8ea6589)

[serving-path-packets.md](serving-path-packets.md) has the changes that followed from the table, and what still stands in the way. The fleet has not been run again.

| Interface | Saturates at, one run of 2e32f5e7 | Limit | Query p50; p99 in three full runs, ms |
|---|---|---|---|
| `client` | 262,000/s at 14.1 us | 360,000/s; 7.8 us | 0.9 to 1.0; 6.6, 6.6, 6.8 at 205,000/s |
| `shared-memory` | 449,000/s at 8.2 us | 570,000/s; 3.3 us | 0.04 to 0.05; 6.1, 10.7, 6.2 at 390,000/s |

At 2e32f5e7 the p99 of `client` at that rate was 27.5 ms in one run. The shorter connection turns of 3da136c0 lie between the two.

## The fleet on one machine

One run each on an idle 32-vCPU AMD EPYC machine, beside 30,000 commits/s and with a `peer_delay` of 300 us. [cold-fleet-start.md](cold-fleet-start.md) and [peer-read-costs.md](peer-read-costs.md#polling) have the changes.
A query of twelve steps cannot take under 3.6 ms through peers, and one fetch adds up to 5. So the limit of a p99 is about 8 ms where over 1% of the queries fetch.

| Scenario | Query p50; p99, ms | Replicas' threads: running; waiting for a CPU, cores | What stands in the way |
|---|---|---|---|
| `scattered-steps`, random replicas, 16,000 queries/s | 5.3; 12.2 | 15.5; 0.4, polling | A step takes 0.62 ms: 0.28 injected, and three packets that nothing shares |
| `scattered-reports`, random replicas, without polling | 16.5; 50 | 15.6; 5.6 | The machine. Its 24 workers wait for cores, and 12 pinned ones give 10.8; 24 at 94% busy |
| `scattered-reports`, routed by the client library | 6.1; 18.2 | 7.2; 2.1 | Waits for a CPU, with a flat profile. Of 1.17 fetches a query, 1.11 are the reports' |
| `replacement`, routed by the client library, the second in which a third are killed | 3; 27, then 2; 6 to 7 | | 31,000 fetches of the lost pages in that second |
| `mass-restart`, from 5 s on | 9; 73, against 15 to 19 without peers | 12 cores, all busy | A peer read adds two waits for a CPU |

## Release 0.6.0 (91e35a77)

Latencies and failures are [three runs](release-0.6.0-measurements.md) on AMD EPYC. The profiles are single runs on Intel Xeon, in the entries that each row names.

| Job | Measured | Limit | Half, 90%, last | Where the time goes | Why the last are last |
|---|---|---|---|---|---|
| Mass restart, `resp` ([profile](restart-cpu.md)) | 388 to 834 failures, all within 2 s | None: 54,000 fetches a second are spare, and 40,000 needed | First answers at c2db3aff: 0.45 s, 0.79 s. The last is now at 0.54 s | The 14 cores are full for 1.4 s: peer reads 2.6, the port 2.4, membership and accepting 2.3, replay 2.2, page faults 2.0, before the changes | The first replicas to return get the outage's queries, and wait for fetches. 1710cc74 addresses that |
| The same on 10 cores | 7,454 to 8,960 | | | Not profiled | |
| [Forty machines](separate-machines.md#release-060) | 12 to 20% fail in 5 s | None | Every replica is ready within 0.7 s | That entry has the table | Machines that lose over 3 cores |
| `scattered-steps` ([profile](peer-read-costs.md#one-poller-for-each-thread-and-one-worker-for-each-replica)) | p99 9.7 to 10.2 ms on a quiet host | 7 ms | | A step is about 45 us of work, a third of it system calls. The rest polls | Twelve steps |
| `scattered-reports` | p99 17 to 19 ms; 9.4 to 9.7 on Xeon | 7 ms | | One worker is 60% busy on Xeon, and at 75% the p99 is 15 ms or more | Queues for the replica's one worker, presumably: EPYC was not profiled |
| `replacement` | p99 8.8 to 9.1 ms | 7 ms | | | The 5 s after the kill, at 19 to 20 ms |
| [10 GiB of lag](long-lag.md) | Caught up in 115 s on Xeon and tmpfs | 30 s | | Flushes, merges and splits fill three shared cores | Page nodes write their data about twice |
| One replica, `client` | 15.4 us a query, as in 0.5.0 | 7.8 us | | [Unchanged](serving-path-packets.md#what-stands-in-the-way) | 250,000 queries/s take 96% of four cores, so any stolen time queues |
