# Twelve, forty and 200 replicas on separate machines

[Release 0.6.0](#release-060) has forty replicas. [Release 0.5.0](#release-050) has twelve and forty replicas, and the section after it twelve. The rest concerns forty and 200, on older code.

The aim there is 30,000 commits/s, and 10,000 queries/s on each of 40 replicas. In the fourth attempt the mass restart ends within 5 s. The latency
targets, the loss of the primary and 200 replicas are still missed, and **every run of 40 was void** by the rule for steal time. The third
attempt first carried both rates. The first two did not and blamed the network, wrongly: the causes were whole-page fetches on
the primary, the log's fan-out, and appends that moved in convoys. No checked run of any attempt had a wrong answer. Each figure is from one run.

## Release 0.6.0

### The question

On one machine, `mass-restart` gives each of forty replicas 400 queries/s and a third of a core, and a peer read costs no round trip. Since [0.5.0](#forty-replicas), page sets have left
the log's workers, a failed log read is repeated, and peer reads have changed. With those changes:

1. Do forty replicas at 10,000 queries/s each restart cold with no failure, through the client library, beside 30,000 commits/s and with the page service 2 GiB behind?
2. Do peer reads pay across a real network, in failures, latency, fetches or CPU time?

That load needs over 300 cores. The layout is 0.5.0's, so that the runs compare.

### The answers

1. **No. Every run failed queries and commits.** With the defaults, 12 to 20% of the queries failed in the restart's first 5 s, and 1.1 to 2.7% in the next 20 s.
2. **Peer reads do not pay on this workload.** They save a third of the fetches, and cost the replicas a quarter more CPU time. In the first 5 s, more queries failed with them in each of the three pairs, and the median query took 377 to 467 ms against 20 to 88.
3. **The client library can refuse a busy client's commits for many seconds beside a healthy primary.** See [the commits](#the-commits). That is not fixed.
4. **These runs show no gain over b0706209, and cannot exclude a loss.** After the restart, its one run failed fewer queries and commits than any of the three with the defaults. It also had the least steal time of the four.
5. **The hosts were far busier than for 0.5.0.** They withheld 1.5 to 1.9 cores from the average replica, against 0.5 to 0.6, and over 4 of 8 from the worst. Queries failed before the restart too. So whether the goal holds on dedicated machines is still unknown.

The nine runs checked 149 million queries, with no violation. None is `valid`.

### Method of the runs

Commit 41065011, on AMD EPYC virtual machines, with the layout and commands of [0.5.0](#forty-replicas). The scenario is that one, shortened: `warmup = "12s"`, `duration = "40s"`, the lag at 17 s, and the restart and its phase at 27 s.
The clock stops for the filler, which took 33 to 64 s. Every run had a new database. Each machine was sampled once a second, with its node's metrics. The cluster was held for 24 minutes, or 189 core-hours.

One short run was discarded as a warm-up. Because of its steal time, 20 machines of 8 cores were added to the 48, and the best 46 kept, so run 1 was the first on 14 of them. Two replicas moved to spare machines before run 3.
**The primary's machine lost 4 to 5 cores before the lag in run 2, 2 to 4 after it in run 3, and 2 to 3 until the restart of run 4.** So all roles were assigned again before run 5, by their steal time so far. In runs 5, 7 and 9 a log node lost over 1 core, and was not replaced.
Run 6 is the previous release, as a control. Runs 8 and 9 are **scaled down** to 5,000 queries/s a replica. No run was repeated or left out.

### Failures and latency

A second has 400,000 queries and 30,000 commits. A request counts in the second in which it was scheduled, so those that the kill interrupted count as before it. Nearly all failed queries of runs 1 to 8 are timeouts.

| Run | Peer reads | Failed queries: 27 s before | Second 1 | 2 | 3 | 4 | 5 | Next 20 s | Failed commits: before; first 5 s; next 20 s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | On | 358,596 | 124,580 | 83,063 | 47,783 | 22,468 | 15,697 | 219,784 | 9,885; 2,499; 2,041 |
| 2 | Off | 35,344 | 58,010 | 34,388 | 21,464 | 12,911 | 13,347 | 54,544 | 395,816; 4,136; 0 |
| 3 | On | 70,946 | 115,560 | 55,766 | 25,648 | 18,713 | 15,661 | 89,066 | 92,136; 58,651; 185,531 |
| 4 | Off | 34,227 | 132,746 | 35,036 | 26,095 | 14,193 | 7,505 | 7,859 | 104,926; 47,513; 32,826 |
| 5 | On | 275,633 | 132,935 | 103,874 | 66,956 | 50,039 | 40,041 | 120,068 | 7,182; 3,584; 415 |
| 6 | On, b0706209 | 265,679 | 103,905 | 67,890 | 28,441 | 19,440 | 11,139 | 28,762 | 0; 4; 0 |
| 7 | Off | 21,884 | 33,033 | 12,226 | 10,167 | 6,050 | 4,558 | 80,939 | 0; 19; 0 |
| 8 | On, half rate | 52,644 | 57,929 | 11,197 | 8,323 | 5,711 | 4,523 | 12,564 | 4,171; 5,410; 292 |
| 9 | Off, half rate | 353 | 21,629 | 1,419 | 2,450 | 2,541 | 3,170 | 14,970 | 0; 13,257; 235 |

A failure counts as 1,000 ms or more. The last two columns are seconds from the kill, for half, 90% and all of the replicas. 25 s is the end of the run.

| Run | Peer reads | Query p50, p99, ms: first 5 s | Next 20 s | Commit p50, p99, ms: first 5 s | Next 20 s | Fetches, peer reads a query | Replica's CPU, us a query | Ready | No more failures |
|---|---|---|---|---|---|---|---|---|---|
| 1 | On | 397, 1,000 | 3.0, 1,000 | 172, 1,000 | 49, 188 | 0.84, 0.90 | 156 | 0.21, 0.25, 0.50 | 4, 8, 25 |
| 2 | Off | 24, 1,000 | 2.1, 616 | 188, 1,000 | 87, 217 | 1.26, 0.00 | 121 | 0.15, 0.27, 0.61 | 3, 6, 22 |
| 3 | On | 377, 1,000 | 3.3, 1,000 | 725, 1,052 | 327, 1,052 | 0.83, 0.90 | 146 | 0.16, 0.23, 0.54 | 2, 12, 25 |
| 4 | Off | 88, 1,000 | 2.5, 432 | 561, 1,052 | 76, 1,000 | 1.26, 0.00 | 118 | 0.14, 0.35, 0.65 | 3, 6, 16 |
| 5 | On | 467, 1,000 | 4.6, 1,000 | 84, 1,000 | 43, 166 | 0.90, 0.78 | 151 | 0.20, 0.34, 0.48 | 3, 10, 25 |
| 6 | On, b0706209 | 377, 1,000 | 2.8, 504 | 64, 487 | 41, 112 | 0.84, 0.89 | 152 | 0.19, 0.25, 0.52 | 2, 6, 23 |
| 7 | Off | 20, 1,000 | 3.5, 1,000 | 104, 453 | 62, 183 | 1.24, 0.00 | 119 | 0.19, 0.25, 0.42 | 1, 17, 25 |
| 8 | On, half rate | 28, 1,000 | 2.1, 279 | 95, 1,000 | 46, 139 | 0.90, 1.15 | 253 | 0.18, 0.26, 0.87 | 1, 3, 17 |
| 9 | Off, half rate | 12, 1,000 | 1.9, 311 | 188, 1,000 | 62, 325 | 1.43, 0.00 | 202 | 0.19, 0.30, 0.43 | 16, 20, 20 |

Each machine's steal time in cores, sorted, over the 25 s from the kill:

| Run | Primary, of 8 | Log, of 8 | Page, of 3 | Replica and its load, of 8 |
|---|---|---|---|---|
| 1 | 0.7 | 0.0 0.0 0.5 | 0.0 0.0 0.1 0.1 0.1 0.1 0.1 0.1 0.2 0.2 0.2 0.2 0.3 0.3 0.3 0.4 0.4 0.5 0.5 0.5 0.8 0.8 0.9 1.0 1.2 1.3 1.4 1.5 1.5 1.5 1.6 1.8 | 0.1 0.1 0.1 0.3 0.3 0.3 0.3 0.5 0.5 0.6 0.7 0.7 0.7 0.8 0.8 0.9 0.9 1.0 1.1 1.1 1.3 1.3 1.4 1.4 1.5 1.8 1.9 2.0 2.1 2.1 2.1 2.2 2.2 2.4 2.4 2.8 3.6 3.7 4.2 4.8 |
| 2 | 1.0 | 0.1 0.1 0.5 | 0.0 0.0 0.0 0.0 0.1 0.1 0.2 0.2 0.2 0.2 0.3 0.3 0.3 0.4 0.4 0.5 0.5 0.5 0.6 0.6 0.7 0.8 0.9 0.9 1.1 1.1 1.2 1.2 1.4 1.5 1.5 1.7 | 0.1 0.2 0.2 0.3 0.3 0.4 0.4 0.4 0.6 0.6 0.6 0.7 0.7 0.7 0.7 0.8 0.9 0.9 1.0 1.1 1.1 1.1 1.2 1.3 1.5 1.9 1.9 2.0 2.0 2.0 2.3 2.3 2.4 2.4 2.7 2.8 3.3 4.4 4.7 4.8 |
| 3 | 3.2 | 0.1 0.7 0.8 | 0.0 0.0 0.0 0.1 0.1 0.1 0.1 0.2 0.2 0.2 0.3 0.3 0.4 0.4 0.4 0.4 0.4 0.5 0.5 0.5 0.5 0.5 0.6 0.6 0.7 0.9 1.1 1.2 1.3 1.4 1.7 1.8 | 0.2 0.2 0.2 0.3 0.4 0.4 0.4 0.5 0.6 0.6 0.6 0.7 0.7 0.8 0.9 0.9 1.0 1.1 1.3 1.3 1.3 1.3 1.5 1.5 1.5 1.6 1.8 1.9 2.2 2.2 2.3 2.5 2.8 2.9 3.1 3.6 3.9 3.9 4.1 4.7 |
| 4 | 0.9 | 0.1 0.1 0.7 | 0.0 0.0 0.0 0.1 0.1 0.1 0.1 0.1 0.2 0.2 0.2 0.2 0.3 0.3 0.4 0.4 0.5 0.5 0.6 0.6 0.6 0.7 0.7 0.8 0.8 1.0 1.2 1.3 1.6 1.7 1.7 1.9 | 0.0 0.1 0.1 0.4 0.4 0.4 0.4 0.4 0.6 0.6 0.6 0.7 0.8 0.9 1.0 1.0 1.0 1.0 1.2 1.3 1.4 1.4 1.5 1.8 1.9 2.1 2.2 2.4 2.6 2.7 2.7 2.8 2.8 2.9 3.1 3.2 4.0 4.2 4.2 4.4 |
| 5 | 0.1 | 0.1 0.2 1.4 | 0.0 0.0 0.0 0.2 0.2 0.2 0.2 0.4 0.4 0.4 0.4 0.4 0.5 0.5 0.5 0.5 0.5 0.5 0.6 0.6 0.6 0.8 1.0 1.0 1.1 1.2 1.2 1.5 1.6 1.6 1.7 1.9 | 0.1 0.1 0.2 0.3 0.3 0.4 0.6 0.6 0.7 0.8 0.8 0.8 0.9 1.0 1.1 1.2 1.3 1.3 1.4 1.5 1.6 1.6 1.9 2.1 2.4 2.7 2.8 2.8 2.8 2.9 2.9 3.1 3.2 3.3 3.3 3.4 3.5 3.8 4.3 4.3 |
| 6 | 0.1 | 0.0 0.1 0.6 | 0.0 0.0 0.0 0.1 0.1 0.2 0.2 0.2 0.3 0.3 0.3 0.3 0.3 0.4 0.4 0.6 0.6 0.6 0.6 0.6 0.7 0.7 0.8 0.8 0.9 1.0 1.2 1.3 1.4 1.7 1.9 1.9 | 0.1 0.2 0.2 0.3 0.4 0.5 0.6 0.6 0.8 0.8 0.8 0.8 0.9 1.0 1.0 1.0 1.0 1.1 1.1 1.1 1.1 1.2 1.2 1.3 1.3 1.5 1.5 1.6 1.6 1.6 1.7 1.8 2.0 2.5 2.7 3.1 3.2 3.4 3.5 3.9 |
| 7 | 0.4 | 0.3 1.0 1.2 | 0.0 0.1 0.1 0.1 0.2 0.2 0.3 0.4 0.4 0.4 0.4 0.4 0.4 0.5 0.5 0.6 0.6 0.7 0.7 0.8 0.8 0.8 0.8 0.8 0.8 0.9 1.1 1.1 1.4 1.4 1.7 1.9 | 0.1 0.3 0.4 0.4 0.4 0.6 0.8 0.8 0.8 0.8 0.9 0.9 1.0 1.0 1.1 1.1 1.2 1.3 1.3 1.4 1.8 1.8 1.8 2.0 2.0 2.1 2.4 2.5 2.6 2.7 2.9 3.0 3.2 3.2 3.4 3.9 3.9 4.1 4.2 5.1 |
| 8 | 0.5 | 0.2 0.2 0.3 | 0.0 0.0 0.0 0.0 0.0 0.0 0.0 0.1 0.1 0.1 0.1 0.2 0.2 0.3 0.3 0.3 0.4 0.4 0.5 0.6 0.7 0.7 0.7 0.8 1.2 1.2 1.2 1.5 1.5 1.6 1.7 1.7 | 0.1 0.1 0.1 0.2 0.2 0.3 0.3 0.4 0.4 0.4 0.4 0.5 0.5 0.6 0.7 0.9 0.9 0.9 1.0 1.1 1.1 1.2 1.3 1.4 1.5 1.5 1.6 1.6 1.6 1.8 1.9 2.0 2.3 2.7 2.9 3.4 3.4 3.5 3.9 5.0 |
| 9 | 0.3 | 0.1 0.7 1.4 | 0.0 0.0 0.0 0.0 0.0 0.1 0.1 0.1 0.1 0.1 0.2 0.2 0.3 0.3 0.5 0.5 0.6 0.6 0.8 0.8 0.9 1.1 1.2 1.2 1.3 1.5 1.6 1.8 1.8 2.0 2.1 2.1 | 0.1 0.1 0.1 0.2 0.3 0.3 0.4 0.4 0.5 0.5 0.5 0.5 0.6 0.7 0.8 0.9 0.9 1.0 1.1 1.1 1.3 1.3 1.4 1.4 1.5 1.5 1.6 1.6 1.6 1.8 2.1 2.4 2.7 2.7 2.8 2.8 3.2 4.3 4.3 4.4 |

### Where the time went

Cores of the average machine in the restart's first 5 s, in runs 5 and 7. Soft interrupts overlap the processes' time. The run queue is the time for which the node's threads waited for a core inside their machine.

| Role, cores | Peer reads | Node: computing | Node: kernel | Load | Tunnel | Soft interrupts | Stolen | Idle | Run queue | MB/s in, out |
|---|---|---|---|---|---|---|---|---|---|---|
| Replica, 8 | On | 0.94 | 0.68 | 0.55 | 0.69 | 0.44 | 2.00 | 2.53 | 1.02 | 205, 94 |
| Replica, 8 | Off | 0.63 | 0.58 | 0.63 | 0.53 | 0.46 | 1.76 | 2.95 | 0.61 | 169, 13 |
| Primary, 8 | On | 1.83 | 0.89 | 0.00 | 0.79 | 0.29 | 0.22 | 3.31 | 1.77 | 118, 22 |
| Primary, 8 | Off | 1.97 | 1.25 | 0.00 | 0.84 | 0.30 | 0.51 | 2.52 | 2.71 | 136, 24 |
| Log, 8 | On | 1.21 | 0.73 | 0.00 | 0.64 | 0.32 | 0.94 | 3.66 | 0.75 | 17, 142 |
| Log, 8 | Off | 1.27 | 0.79 | 0.00 | 0.65 | 0.30 | 1.15 | 3.26 | 1.08 | 19, 88 |
| Page, 3 | On | 0.30 | 0.25 | 0.00 | 0.37 | 0.16 | 0.74 | 1.05 | 0.55 | 4, 135 |
| Page, 3 | Off | 0.39 | 0.32 | 0.00 | 0.44 | 0.19 | 0.61 | 0.90 | 0.78 | 2, 195 |

No role runs out of cores on average. The time goes into waits: in the first 5 s of runs 1 to 5 and 7, a fetch took 30 to 47 ms, of which 3 are injected, and a peer read 55 to 60 ms.
A tunnel is one thread. With peer reads, a replica's tunnel uses 0.7 core, near the 0.9 at which it saturates, and it sends seven times the bytes. A real network card would not charge that.

### Why the last were last

The slowest replicas to become ready, and nearly all that failed late, were on starved machines. This is the share of a replica's queries that failed in a second, by its machine's steal time around that second, over runs 1 to 5 and 7:

| Time from the kill | Under 1.5 cores: on | Off | 1.5 to 3: on | Off | Over 3: on | Off |
|---|---|---|---|---|---|---|
| 0 to 2 s | 8.4% | 3.7% | 31% | 6.4% | 71% | 43% |
| 2 to 5 s | 0.11% | 0.02% | 3.4% | 0.08% | 37% | 15% |
| 5 to 25 s | 0.001% | 0.0002% | 0.02% | 0.005% | 10% | 3.2% |

- **From 5 s on, 99.7% of the failures are on machines that lost over 3 cores,** which is 18% of the replicas' seconds. A session stays on its machine's replica, and its load generator starves with it.
- **The first 2 s fail on healthy machines too,** so steal time does not explain them. Half of the replicas are ready within 0.21 s, but the median one takes 1 to 2 s to load its page sets, and reads the log on its misses until then.
  Until a replica is ready, the library sends queries to the primary. Of those scheduled in the first second, 2,300 to 7,400 failed there.
- **Peer reads make every cell worse.** An owner in a cold fleet misses about half of the time, and then adds its own fetch. In the first 5 s, 13 to 18% of the peer reads timed out.
- **The rule that [bypasses owners while a replica waits for a CPU](restart-cpu.md) hardly applied.** Its counter rose by at most 5,000 in the first 5 s, of over 4 million misses. It reads a worker's time in the run queue, which averaged about 25% against the rule's 40%, and it does not see the tunnel.
  The rule for distant owners bypassed 1.0 to 1.1 million. Commit 11ac463d asked no owner for 2 s after a cold start, and this rule replaced that. The two were not compared here.
- Half the rate does not end the failures. In run 9 all forty replicas failed some, from 5 s on mostly with `OVERLOADED`, while both copies of one shard lost 2 of their 3 cores.

### The commits

Most failed commits of runs 2 to 4 coincide with a starved primary. **Those of runs 1, 5 and 8 do not.** In run 5, about 750 commits/s failed for 16 s, from the first second after the filler, when the load resumed after 33 s of silence.
The primary lost 0.1 to 0.3 core meanwhile. In the sampled seconds before the restart, it refused no commit, and the others had a p99 of 103 and 163 ms. Every failure was `OVERLOADED`, after 505 ms, or half of the timeout, so the library refused it unsent.
Each of the 80 load threads sends 375 commits/s, and the failures come in steps of that size: 1,100 and then 375 a second for 21 s in run 1, and 375 for 16 s in run 8. So single clients lose nearly all their commits.

The likely cause, from reading `backoff.rs` and `commit_window.rs` in the client, is this. It was not reproduced on one machine.

1. A client is exempt from the backoff only for 1 s after it has had 64 replies within 1 s. After a silence, or at its start, one late commit therefore starts a pause.
2. Each pause restarts the window at one commit. At a commit latency of 40 ms, the client cannot get the 64 replies that would end the backoff.
3. Each heartbeat that is 25 ms late starts another pause, until the backoff expires 5 to 25 s after the last late commit.

Those files are the same in b0706209, whose run did not show it. Runs 2, 7 and 9 did not show it after the filler either. Counting the commits that a client is offered, instead of its replies, would be the first thing to try.

Commits also fail in the restart's first 2 s, while the primary answers the queries of replicas that are not ready. Its tunnel then uses 0.8 to 0.9 core, and receives about twice the bytes. Run 9 lost 13,100 commits in those seconds.

## Release 0.5.0

### The questions

Only separate machines give a peer read a network round trip, and carry 400,000 queries/s on forty replicas. On commit 7856e37b:

1. Do the twelve replicas of [the first pass](#twelve-replicas-in-three-zones) still meet their targets, and are the defaults slower than the features off? Three changes have only run on one machine:
   the handover's window follows the round trip, busy workers poll for peer frames, and a cold fleet asks no owner for 2 s.
2. Forty replicas with 10,000 queries/s each, through the client library and with peer reads on, restart cold under 2 GiB of lag. Do under 0.01% of the queries fail from 5 s on, and do commits keep their rate?

### Twelve replicas

The [method](#method) is the first pass's, and is **scaled down** in the same way: 5,000 queries/s a replica, and caches of 512 MiB. The primary's machine had 8 cores and every other one 5.
Of 48 machines, the 34 with the least steal time in a 10 s test were kept. None was replaced, and no run was repeated. This is `zones.toml`:

```toml
[workload]
generator = "payments"
interface = "client"
commits_per_second = 30_000
queries_per_second = 5_000
commit_batch_interval = "10ms"
load_threads = 1
latency_limit = "25ms"
warmup = "35s"
duration = "15s"

[[workload.phase]]
until = "3s"
queries_per_second = 1_000
```

The runs checked 49 million queries, with no violation. None is `valid`. Steal time is in cores, as the mean and the worst of a role's machines.
Failures are those of the measured time, and then those of the whole run.

| Run | Routing | Fetches a query | Peer reads | Query p50, p99, p99.9, ms | Over 25 ms, % | Failed queries | Replica's CPU, us a query | Commit p99, ms | Failed commits | Steal: primary | Log | Page | Replica | Load |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Off | 0.549 | 0.00 | 10.6, 72.9, 102 | 16 | 0; 0 | 85 | 51 | 0; 5,228 | 1.3 | 0.3, 0.7 | 0.7, 2.0 | 0.5, 2.0 | 0.9, 2.8 |
| 2 | Defaults | 0.039 | 0.71 | 9.5, 42.5, 72 | 4 | 0; 0 | 98 | 37 | 0; 0 | 0.2 | 0.1, 0.3 | 0.7, 2.1 | 0.4, 1.2 | 0.6, 1.6 |
| 3 | Affinity | 0.018 | 0.01 | 8.8, 42.3, 70 | 5 | 0; 0 | 73 | 34 | 0; 806 | 0.7 | 0.3, 0.7 | 0.3, 0.8 | 0.3, 0.8 | 0.5, 1.9 |
| 4 | Peers alone | 0.076 | 0.68 | 9.5, 64.3, 107 | 14 | 0; 0 | 80 | 37 | 0; 0 | 0.6 | 0.4, 0.6 | 0.4, 0.6 | 0.5, 1.8 | 0.5, 1.7 |
| 5 | Off | 0.551 | 0.00 | 14.2, 206.6, 293 | 29 | 0; 0 | 86 | 80 | 0; 0 | 0.2 | 0.7, 1.4 | 0.4, 1.4 | 0.6, 1.4 | 1.2, 2.9 |
| 6 | Defaults | 0.064 | 0.67 | 8.6, 40.2, 62 | 3 | 0; 0 | 93 | 488 | 1,625; 1,625 | 3.3 | 1.1, 2.7 | 0.2, 0.8 | 0.5, 1.5 | 0.5, 1.4 |
| 7 | Affinity | 0.020 | 0.01 | 9.2, 55.0, 81 | 8 | 0; 0 | 72 | 40 | 0; 8,569 | 0.3 | 0.8, 1.4 | 0.3, 0.9 | 0.3, 1.3 | 0.7, 1.6 |
| 8 | Peers alone | 0.045 | 0.71 | 8.5, 61.2, 102 | 9 | 0; 0 | 77 | 38 | 0; 0 | 0.2 | 0.2, 0.3 | 0.3, 0.8 | 0.4, 1.6 | 0.5, 1.4 |
| 9 | Off | 0.555 | 0.00 | 10.0, 44.1, 89 | 7 | 0; 0 | 87 | 54 | 0; 0 | 0.2 | 1.0, 2.0 | 0.9, 1.6 | 0.4, 1.1 | 0.7, 1.5 |
| 10 | Defaults | 0.075 | 0.72 | 10.1, 75.6, 203 | 8 | 0; 0 | 95 | 68 | 0; 0 | 1.2 | 0.7, 1.1 | 0.4, 1.3 | 0.6, 2.1 | 0.7, 2.1 |
| 11 | Affinity | 0.030 | 0.02 | 11.7, 59.5, 137 | 14 | 0; 773 | 75 | 43 | 0; 0 | 0.8 | 0.4, 0.9 | 0.2, 0.5 | 0.6, 1.5 | 0.8, 1.8 |
| 12 | Peers alone | 0.124 | 0.60 | 9.3, 621.6, 1000 | 24 | 5,843; 5,843 | 82 | 68 | 0; 184 | 1.6 | 0.4, 0.5 | 0.4, 0.9 | 0.8, 2.9 | 0.4, 1.2 |
| 13 | Affinity, faults | 0.051 | 0.14 | 10.8, 81.2, 181 | 14 | 0; 0 | 76 | 1000 | 39,906; 40,044 | 1.3 | 0.7, 1.0 | 0.4, 0.9 | 0.6, 1.7 | 0.7, 1.1 |
| 14 | Affinity, SSD | 0.046 | 0.09 | 10.7, 99.5, 213 | 14 | 0; 5,805 | 96 | 76 | 0; 0 | 1.2 | 1.1, 1.6 | 0.5, 1.0 | 0.7, 1.9 | 0.7, 1.5 |

- **Affinity meets its target.** The page service gets 3.3, 3.6 and 5.4% of the fetches of that round's run with the features off. The defaults leave 7 to 14%, and peers alone 8 to 22%.
- **The defaults were faster than off in two rounds, and slower in the third.** Their p99 is 0.58, 0.19 and **1.71** times that of off, and their p50 0.90, 0.61 and **1.01** times.
  Off alone varies by a factor of 4.7, and in each round the slower run is the one whose worst load machine lost more time. So these runs show no slowdown that repeats, and cannot exclude a small one.
  With the first pass, the defaults' p99 is lower in six of eight pairs. They cost the replicas 8 to 15% more CPU time.
- **Polling on busy workers was not measured by itself.** A replica used about half a core here, and the machines differ from the first pass's.
- **Run 12's failures are all timeouts on `replica-5`,** whose machine lost 2.9 of its 5 cores. With peers alone a session stays on its home replica. Seven of the twelve replicas had a p99 of 15 to 22 ms.
  In run 10 two replicas lost over 2 cores each, and the client library moved about 75 and 95% of their queries to the others.
- Run 6's commits failed within 2 s. In that run the primary's machine lost 3.3 cores and one log node's 2.7. The queries that failed in the warm-up of runs 11 and 14 did so while load machines lost about 3 cores.
  The commits that failed in a warm-up were not investigated.

| Fault | Run | Seconds | Queries | Failed | p99 of the median and the worst second, ms | Fetches a query | Failed commits | Steal: primary | Replica |
|---|---|---|---|---|---|---|---|---|---|
| None yet | 13 | 35 to 40 | 300,374 | 0 | 38, 60 | 0.023 | 0 | 3.2 | 0.6, 1.8 |
| Every replica is replaced | 13 | 40 to 89 | 2,940,645 | 0 | 69, 161 | 0.048 | 0 | 1.9 | 0.7, 1.6 |
| Zone C is cut off | 13 | 95 to 116 | 1,259,748 | 0 | 50, 102 | 0.067 | 0 | 0.9 | 0.4, 1.7 |
| It has returned | 13 | 116 to 126 | 600,625 | 0 | 80, 131 | 0.014 | 0 | 0.4 | 0.7, 2.1 |
| Zone A, with the primary, is cut off | 13 | 131 to 152 | 1,259,467 | 0 | 79, 274 | 0.094 | **38,119**, within 2 s | 0.0 | 0.5, 2.7 |
| It has returned | 13 | 152 to 162 | 600,765 | 0 | 65, 204 | 0.048 | **1,787**, within 2 s | 0.7 | 0.7, 2.4 |
| None yet | 14 | 35 to 42 | 420,208 | 0 | 89, 130 | 0.038 | 0 | 0.1 | 0.6, 2.0 |
| A replica loses power | 14 | 42 to 52 | 600,418 | 0 | 62, 91 | 0.068 | 0 | 0.7 | 0.7, 2.1 |
| | 14 | 52 to 62 | 598,953 | 0 | 145, 255 | 0.055 | 0 | 2.2 | 0.8, 2.3 |
| Another one | 14 | 63 to 73 | 601,147 | 0 | 39, 92 | 0.042 | 0 | 2.0 | 0.6, 1.7 |
| | 14 | 73 to 80 | 420,366 | 0 | 68, 75 | 0.015 | 0 | 0.7 | 0.7, 2.0 |

No query failed in the seconds between these rows either. Why commits failed after zone A had returned was not investigated.

**The handover no longer times out.** A stopping replica exited after 0.6 s at the median and 1.2 s at worst, and none reached `handover_timeout`, against 7 or 8 of twelve before.
A receiver loaded a list of over 10,000 pages at 7,900 to 18,800 pages a second, which is still below the 25,600 that the window aims for.

In run 14 the tiers served 0.2 reads a query. After the power losses they recovered 29,332 and 34,613 pages, and replayed the log that they had missed in 0.7 and 0.4 s.
58 of their 545,000 reads failed, and became misses. One replica found its `hot-pages` file empty, and ignored it with a warning.

### Forty replicas

The run was to start only once `porthold bench mass-restart` held on one machine. Two attempts beside other tests, at load averages of 172 and 82, did not: the first timed out, and in the second 43% of the queries failed
before the restart and 33% from 5 s after it. Once that machine was nearly idle, it held: 12,486 queries failed in the first 4 s, none later, and no commit failed.

Commit 11ac463d, with TLS, 16 shards, 390 million pages and caches of 4 GiB. The primary, the 3 log nodes and the 40 replicas had machines of 8 cores, and the 32 page nodes had 3. A replica ran on four cores, and its share of the load on the other four.
Each session stayed on its machine's replica, so the client library's routing was not used. Of 86 machines, the 76 with the least steal time in a 10 s test were kept. No run was repeated or left out.

A script on each machine sent its replica `SIGKILL` at 45 s, and started it with `--cold`. The median replica was ready 0.1 s later, and the slowest after 0.9 s.

```toml
[workload]
generator = "payments"
interface = "client"
commits_per_second = 30_000
queries_per_second = 10_000
commit_batch_interval = "10ms"
load_threads = 2
latency_limit = "25ms"
warmup = "20s"
duration = "60s"

[[workload.phase]]
until = "5s"
queries_per_second = 1_000

[[workload.phase]]
from = "45s"
until = "50s"
queries_per_second = 10_000

[[fault]]
at = "30s"
action = "lag"
bytes = "2GiB"
```

Each run checked 30 million requests, with no violation. Steal time is in cores, as the mean and the worst of a role's machines.

| Run | Peer reads | Fetches, peer reads a query | Query p50, p99, ms | Replica's CPU, us a query | Commit p99, ms | Steal: primary | Log | Page | Replica |
|---|---|---|---|---|---|---|---|---|---|
| 1 | On | 0.75, 0.84 | 2.4, 1,000 | 156 | 1,000 | 0.1 | 1.3, 3.0 | 0.1, 0.5 | 0.6, 3.5 |
| 2 | Off | 1.16, 0 | 1.6, 466 | 131 | 256 | 0.0 | 0.7, 1.8 | 0.2, 0.9 | 0.5, 2.9 |
| 3 | On | 0.76, 0.80 | 2.7, 613 | 150 | 382 | 0.4 | 0.3, 0.4 | 0.2, 1.0 | 0.6, 2.0 |

| Failed queries, and failed commits | Queries | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Warm-up, to 20 s | | 122,299; 4,552 | 1,642; 1,346 | 58,581; 0 |
| Caught up, to 30 s | 4 million | 0; 0 | 13,995; 0 | 0; 0 |
| 2 GiB behind, to 45 s | 6 million | 90,111; 16,344 | 12; 0 | 17,990; 0 |
| The restart's first 5 s | 2 million | 115,366; 3,651 | 29,429; 0 | 118,204; 0 |
| From 5 s on, to 80 s | 12 million | **139,477; 6,209** | 321; 0 | **33,035**; 2 |

**The target is missed with peer reads, and met without.** In run 1, three quarters of the failed queries were on one replica, whose host withheld 3.5 cores on average. In run 3, four replicas had 84% of them.
Steal time does not explain it all: run 2 had replicas that lost 3 to 5 cores too, and both runs with peers also failed tens of thousands of queries when the rate rose tenfold in the warm-up.

The cause was not measured. The likely one is that a peer read costs a replica's machine CPU time at both ends, and here also in the tunnels that carry its pages, so a starved replica has no slack left. It is the same pattern
as on [one machine](cold-fleet-start.md#what-stands-in-the-way). The rule that serving peers never starves a replica's own queries therefore needs another look, with a replica whose CPU is limited.

**The default stays on.** Without peers, queries of 5 to 12 steps through a Redis client, an attached process or SQL have a p99 of 60 ms instead of 14. That is a trade-off between two workloads, and not a win overall.

## Twelve replicas in three zones

### The question

On one machine a peer read costs no network round trip, peers share their cores, and neither a partition nor a power loss is real. With a machine
for each node: does affinity still cut the fetches to a tenth, are the defaults no slower than the features off, and do under 0.01% of the queries fail
while every replica is replaced, a zone is cut off, or a replica with an SSD tier loses power?

### Method

Commit b0706209, with TLS, 30,000 commits/s, fetches of 1 to 5 ms and the client library. **It is scaled down from `fleet-cache`:** 5,000 queries/s a replica
instead of 15,000, since every step now crosses two tunnels, and caches of 512 MiB. With 1.6 million pages, queries read 2.69 GB, which is five caches.
Every run has a new database, and 35 s of warm-up before 15 s are measured. The fault runs are longer.

| Role | Machines | In each of the zones A, B and C |
|---|---|---|
| Primary | 1 with 8 cores | Only in A |
| Log | 3 with 4 or 5 cores | One |
| Page | 6 with 3 to 5 cores | Two. The two copies of each of the three shards are in different zones |
| Replica | 12 with 5 cores, of which `taskset` gives it 4 | Four |
| Load | 12 with 3 to 5 cores | None. They stay with the zones that are not cut off, so every query counts |

```sh
porthold bench zones.toml --cluster cluster.toml --seed RUN --share I/12 --coordinator LOAD0:7000 --set ROUTING
```

`zones.toml` is the `payments` generator with those rates, `commit_batch_interval = "10ms"`, one load thread and `latency_limit = "25ms"`.

| Routing | `peer_reads` | `ROUTING` |
|---|---|---|
| Off | `false` | `keyless=true` |
| Defaults | `true` | `keyless=true` |
| Affinity | `true` | `affinity=true` |
| Peers alone | `true` | None: each session stays on its home replica |
| Off, home replica | `false` | None |

Runs 1 to 3 used the first 34 machines. Then 22 more were started, and the 34 with the least steal time in a 10 s test of sleeping and waking were kept. That helped only for a while:
the machine of `replica-7` had 2% of steal time in the test, and later lost 3 of its 5 cores. The primary's machine lost 5 of 8 in runs 10 to 12, and was then replaced.
Run 3 ran a busy loop at idle priority on every core, to avoid wake-ups by the host. It doubled the median latency, and was dropped.

### Every run

The runs checked 83 million queries, with no violation. None is `valid`, as on all such machines. Steal time is in cores, as the mean and the worst of a role's machines.
Failed queries are those of the measured time, and then those of the whole run.

| Run | Routing | Fetches a query | Peer reads | Query p50, p99, ms | Over 25 ms, % | Failed queries | Replica's CPU, us a query | Commit p99, ms | Failed commits | Steal: primary | Log | Page | Replica | Load |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Defaults | 0.265 | 0.43 | 13.8, 517.4 | 20 | 424; 14,713 | 122 | 78 | 0 | 0.5 | 0.4, 0.8 | 0.2, 0.4 | 1.2, 2.6 | 0.4, 1.7 |
| 2 | Off | 0.540 | 0.00 | 14.9, 1000.4 | 26 | 30,166; 44,073 | 115 | 157 | 0 | 0.4 | 0.5, 1.0 | 0.3, 1.0 | 1.2, 2.7 | 0.5, 1.8 |
| 3 | Defaults, idle loops | 0.157 | 0.58 | 28.3, 338.2 | 56 | 112; 1,676 | 112 | 89 | 0 | 0.5 | 0.3, 0.3 | 0.2, 0.2 | 0.7, 2.0 | 0.5, 1.0 |
| 4 | Off | 0.555 | 0.00 | 13.0, 81.4 | 19 | 0; 0 | 99 | 49 | 0 | 0.7 | 0.6, 0.8 | 0.8, 1.6 | 0.6, 1.7 | 0.7, 2.6 |
| 5 | Defaults | 0.041 | 0.72 | 13.0, 101.5 | 15 | 0; 0 | 108 | 56 | 0 | 0.5 | 0.8, 1.2 | 1.0, 2.3 | 0.6, 2.2 | 0.7, 2.9 |
| 6 | Affinity | 0.022 | 0.01 | 11.5, 93.7 | 20 | 0; 2,396 | 83 | 62 | 0 | 0.8 | 0.6, 1.2 | 0.8, 1.7 | 0.7, 2.6 | 0.6, 2.4 |
| 7 | Peers alone | 0.052 | 0.72 | 9.5, 117.5 | 14 | 0; 1,831 | 96 | 39 | 0 | 0.3 | 0.7, 0.8 | 0.5, 0.8 | 0.5, 2.4 | 0.4, 1.4 |
| 8 | Affinity, faults | 0.035 | 0.14 | 12.2, 59.1 | 13 | 0; 0 | 87 | 122 | 0 | 1.7 | 0.5, 0.7 | 0.7, 1.4 | 0.7, 1.7 | 0.4, 0.9 |
| 9 | Affinity, SSD | 0.034 | 0.09 | 11.0, 50.7 | 10 | 0; 0 | 110 | 149 | 0 | 1.1 | 0.9, 1.4 | 0.6, 1.0 | 0.5, 1.5 | 0.3, 0.9 |
| 10 | Defaults, faults | 0.193 | 0.72 | 13.7, 76.0 | 16 | 0; 0 | 104 | 1053 | 2,574,041 | 4.9 | 0.8, 1.7 | 0.8, 1.3 | 0.9, 2.5 | 0.5, 1.5 |
| 11 | Off | 0.547 | 0.00 | 11.0, 40.9 | 7 | 0; 0 | 104 | 1052 | 135,265 | 5.2 | 0.3, 0.6 | 1.6, 2.3 | 0.6, 2.4 | 0.4, 1.3 |
| 12 | Defaults | 0.089 | 0.64 | 9.3, 32.4 | 2 | 0; 0 | 113 | 1052 | 180,007 | 5.2 | 0.3, 0.5 | 0.3, 0.6 | 0.7, 2.7 | 0.2, 0.5 |
| 13 | Off | 0.538 | 0.00 | 11.8, 163.8 | 21 | 0; 0 | 93 | 58 | 0 | 0.0 | 0.7, 1.4 | 0.5, 1.1 | 0.9, 2.9 | 0.6, 1.9 |
| 14 | Defaults | 0.148 | 0.65 | 10.0, 139.8 | 10 | 0; 0 | 116 | 51 | 0 | 0.2 | 0.4, 0.5 | 0.5, 1.0 | 0.9, 2.9 | 0.3, 1.9 |
| 15 | Affinity | 0.026 | 0.01 | 13.1, 201.3 | 20 | 0; 592 | 92 | 57 | 0 | 1.1 | 0.3, 0.3 | 0.3, 0.9 | 1.0, 3.1 | 0.4, 1.8 |
| 16 | Peers alone | 0.123 | 0.67 | 9.3, 546.3 | 27 | 1,452; 22,382 | 99 | 38 | 0 | 0.6 | 0.3, 0.4 | 0.2, 0.7 | 0.7, 3.2 | 0.2, 1.7 |
| 17 | Off, home replica | 0.555 | 0.00 | 12.0, 523.0 | 32 | 113; 14,777 | 83 | 44 | 0 | 0.3 | 0.4, 0.9 | 0.3, 0.8 | 0.9, 3.2 | 0.3, 1.9 |
| 18 | Off | 0.545 | 0.00 | 11.3, 492.8 | 16 | 702; 702 | 99 | 65 | 0 | 0.1 | 0.6, 0.8 | 0.5, 1.5 | 1.1, 2.8 | 0.4, 1.9 |
| 19 | Defaults | 0.134 | 0.62 | 11.4, 171.1 | 16 | 0; 0 | 114 | 64 | 0 | 0.7 | 0.5, 0.9 | 0.4, 1.0 | 1.0, 2.9 | 0.5, 1.9 |
| 20 | Affinity | 0.033 | 0.01 | 14.7, 359.4 | 30 | 118; 3,800 | 86 | 61 | 0 | 0.8 | 0.4, 0.8 | 0.6, 1.6 | 1.1, 3.2 | 0.6, 1.8 |
| 21 | Peers alone | 0.153 | 0.69 | 15.6, 137.9 | 35 | 0; 5,456 | 103 | 50 | 0 | 0.9 | 0.4, 0.6 | 0.5, 1.5 | 1.0, 2.4 | 0.4, 1.8 |
| 22 | Defaults, faults | 0.122 | 0.80 | 13.2, 258.7 | 20 | 135; 135 | 120 | 929 | 35,502 | 0.7 | 0.2, 0.3 | 0.6, 1.3 | 0.7, 1.7 | 0.5, 1.5 |

- **Affinity meets its target.** The page service gets 4 to 6% of the fetches that it gets with the features off.
- **Peers alone leave 9 to 28% of the fetches, and the defaults 7 to 28%** from run 4 on. A replica bypasses an owner whose machine is starved as distant: for up to 14% of the misses in those runs.
- **The defaults are not measurably slower than off, but p99 cannot settle it here.** In the five adjacent pairs, their p99 is 0.52, **1.25**, 0.79, 0.85 and 0.35 times that of off,
  and their p50 0.85 to 1.01 times. Their share over 25 ms is lower in four pairs and equal in one. Off alone ranges from 41 to 1,000 ms. They cost the replicas 6 to 25% more CPU time.
- **A starved load machine probably sets the p99** of routed queries. In run 20 it is over 260 ms on every replica, including those with no steal time. In run 16, where
  each load machine has its own replica, it is 23 ms on the median replica. Every measured failure is a query that the load generator timed out, and those of runs 16 and 17 are all on `replica-7`.

### Faults

Each replica gets `SIGTERM` 4 s after the one before, and starts with `--cold` once it has exited. A zone is cut off for about 20 s. Zone A also has the primary and the
log's leader, and `replica-0` in zone B is then a candidate. The target is under 0.01% of failed queries.

| Fault | Run | Queries | Failed | p99 of the median and the worst second, ms | Fetches a query | Failed commits |
|---|---|---|---|---|---|---|
| Every replica is replaced | 8 | 3,183,302 | 0 | 54, 112 | 0.037 | 0 |
| | 10 | 3,181,521 | 0 | 65, 198 | 0.218 | **1,358,311** |
| | 22 | 3,238,721 | 123, or 0.004% | 229, 553 | 0.096 | 0 |
| Zone C is cut off | 8 | 1,259,739 | 0 | 47, 70 | 0.056 | 0 |
| | 10 | 1,440,917 | 0 | 68, 99 | 0.134 | **533,067** |
| | 22 | 1,260,693 | 0 | 67, 89 | 0.185 | 0 |
| Zone A is cut off | 10 | 1,319,216 | 0 | 67, 111 | 0.311 | 60,916 |
| | 22 | 1,260,165 | 12, or 0.001% | 153, 532 | 0.162 | 35,502, within 3 s |
| A replica loses power, for the next 10 s | 9 | 598,485 | 0 | 47, 72 | 0.050 | 0 |
| Another one | 9 | 600,506 | 0 | 47, 62 | 0.040 | 0 |

No query failed after a zone had returned. Run 10's commits failed from its 17th second, before any fault, while its primary had about 2 of 8 cores. So it did not carry the commit rate, and run 22 repeats it.

Run 9 has caches of 128 MiB and tiers of 2 GiB, which serve 0.18 reads a query. The power loss drops unsynced writes. The cache in shared memory was deleted, and the replica started 3 s later.
Each tier recovered over 30,000 pages, and had replayed the log that it missed within 0.5 s. In the whole run, 41 reads of the tiers did not verify, and became misses.

**Handover is limited by the round trip.** A receiver keeps 32 peer reads in flight, which here moves 1,700 to 8,500 pages a second, against a limit of 51,200. A stopping replica
also waits for the previous replacement, which is still loading all of its own pages. So the first replica of run 8 exited after 1.3 s, but 7, 7 and 8 of the twelve in runs 8, 10 and 22 reached the
`handover_timeout` of 5 s, and two were then stopping at once.

## Fourth attempt

### Method

The machines and commands are the [third attempt's](#third-attempt), with `commit_batch_interval = "10ms"` and `replica-1` as the candidate.
A run takes new machines and one database through all of this: five minutes caught up, four caps, a lag of 2 GiB, five minutes behind, the restarts,
and the destroyed machines, still under lag. The destroyed relay's load machine takes its history with it, so the query figures cover 39 replicas.

| Run | Build | Lag | Queries checked | Starved seconds | Primary's steal time, cores |
|---|---|---|---|---|---|
| 0, a short trial | fa517c0, no LTO | Payments | 184 million | 6.5% | 0.5 |
| 1 | 1e3cebb with the change of fe34f0e | Payments | 402 million | 5.1% | 0.9 |
| 2 | 9d4ee02 | Filler | 343 million | 4.2% | 0.3 |
| 3, at the same time as 2 | 9d4ee02 | Filler | 343 million | 7.6% | 0.8 |

A held lag moves with the log, so 196 s after the filler it consists of payments alone. All restarts but one were therefore under natural lag.

A replica's second is **starved** if its machine had over 1.5 cores of steal time and a real-time timer thread, in a plain program, woke over 5 ms late.
A run is void with over 2.5% of those, or with over 0.5 core of steal time on the primary. Figures in parentheses leave starved seconds out.

We started 15 to 35% more large machines than needed and kept the best. That did not prevent void runs. A busy loop shows almost no steal time on a machine that
later loses three cores, so from run 1 on the test was 20,000 loopback requests a second on every second core. Even so, steal time moves within a minute:
run 3's primary had none in the test, and 1.2 cores under lag. **A mistake:** page machines were assigned in the order of that test, so
the most starved ones were copies of the same shard.

### Five minutes

| | Run | Failed queries | Query p99, ms | Over 25 ms, % | Commit p50, p99, ms | Primary's steal time | Busiest log node, MB/s | Bytes a commit |
|---|---|---|---|---|---|---|---|---|
| Target | | 0 | 25 | 1 | p99 75 | 0.5 | 60 | 1,600 |
| Caught up | 1 | 183 (0) | 22.6 | 0.83 (0.13) | 32, **96** | 1.35 | 32 | 964 |
| | 2 | 0 | 19.6 | 0.54 (0.13) | 23, 52 | 0.04 | 32 | 979 |
| | 3 | 682 (**564**) | 28.0 | 1.26 (0.25) | 29, **90** | 0.55 | 32 | 972 |
| Behind | 1 | 77,865 (0) | 27.7 | 1.18 (0.18) | 35, **76** | 0.79 | 32 | 1,014 |
| | 2 | 515 (0) | 24.3 | 0.93 (0.29) | 36, **80** | 0.67 | 35 | 1,004 |
| | 3 | 52 (0) | 38.0 | 2.33 (0.74) | 46, **82** | 1.16 | 36 | 1,002 |

No commit failed. Commit p99 follows the primary's steal time: a second's median p99 is 37 to 62 ms below 0.5 core, and 66 to 99 ms above 1.5.
Run 3's 564 failed within 3 s, while both copies of one shard lost 1.5 to 2 of their 3 cores. Run 0, in intervals of 25 s, had commit p99 57 and 68 ms and no failure.

| Caught up, before run 1, for 12 to 20 s | Commit p50, p99, ms | Failed commits |
|---|---|---|
| 40 connections, unbatched | 62, 200 | 0 |
| 512, batched | 60, 159 | 0 |
| 512, unbatched | 68, 180 | 0 |

### The mass restart

Every replica gets `SIGKILL` at the same instant and starts with `--cold`. No commit was refused in any restart. Queries of the last second before the next
fault count only in the total.

| Failed queries: in all; from 5 s on | Run 0 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| One restart | 15,625; 1,654 (0) | 3,229; 0 | 73; 0 | 7,017; 24 (0) |
| Two, 5 s apart | 35,702; 2,021 (0) | 4,255; 0 | 627; 0 | 96,064; 19,477 (0) |
| One, 3 s after the filler, for 29 s | | | 2,374; 169 (0) | 10,056; 0 |

In each cell, the late failures are on one machine. In runs 0 and 3 it lost over 4 cores. On faf9f36, 30% of all queries kept failing.

### Capped links and disks

Each for 15 s, on every node of the role. From 4 s after a cap, no commit failed in any run.

| Cap | Commits in time, %: runs 0; 1, 2, 3 | Failed queries, %, runs 1 to 3 |
|---|---|---|
| Log links, 128 Mbit/s: half of the busiest link's demand | not run; 55, 54, 55 | 6 to 10 |
| Log links, 100 Mbit/s: half of the mean demand, as in the third attempt | **15; 35, 42, 39** | 5 to 12 |
| Page links, 410 Mbit/s | 100; 100, 99, 100 | 7 |
| Page disks, 1 MiB/s | not run; 100, 100, 100 | 0 |

The target is 45%. [congested-log.md](congested-log.md) has the cause of run 0's collapse, the designs tried and the limit.

### Destroyed machines

Runs 1, 2 and 3, until the next fault about 10 s later.

| Fault | Failed queries | Query p99.9 in the worst second, ms | Failed commits |
|---|---|---|---|
| A page node | 0; 0; 11,132 (0) | 41; 77; 1,212 | 0 |
| The log leader | 0; 0; 5,449 (0) | 268; 69; 1,130 | 10,303; 16,212; 16,961, with a gap of 0.6 to 0.7 s |
| The primary, paused for 3 s | 0; **928**; 159 (**121**) | 209; 1,004; 324 | 30,342; 102,888; 56,329, with a gap of 1.6 to 1.7 s |
| A relay of level 0 | 0; **31**; 3 (0) | 102; 164; 147 | 0; 77,419; 0 |
| The primary | 3 (0); 3,004 (**2,741**); 51 (**40**) | 500; 1,004; 216 | 29,908; 94,066; 66,266 |

Every bold failure is an `OVERLOADED` on the candidate, as were two in run 0. It has four cores, keeps its 10,000 queries/s, and takes 30,000 commits/s and their backlog.

**Not solved.** In run 2, 30% of the commits were answered about 2.3 s late for 17 s, until the primary was moved back. That also explains the relay's row.
The candidate acknowledged 31,000 a second and refused almost none, so the backlog barely drained. 30% is 12 of the 40 connections, presumably those of one worker.
Admission does not count a wait behind a connection's own untagged commands, so it never sheds such a backlog.

### 200 replicas

`examples/scenarios/fleet-200.toml`: each replica shares a machine of 2 cores with its load and its tunnel, and has 2 GiB and 1.25 fetches a query.
The coordinator's has 6. There were 64 page machines in the first run and 56 in the second. Neither run was void, but 2 cores can hardly have 1.5 of steal time.

| 2 GiB behind, for 23 s | ee3f46f | 4799d26 | Target |
|---|---|---|---|
| Commits that succeed | **60%** | 100%, at p99 155 ms | 100% |
| Snapshot age p99 | **1,158 ms** | **118 ms** | 100 ms |
| Failed queries | 1.1% | 0.45%, on 14 replicas | |
| Busiest log node | 26 MB/s | 44 MB/s | 60 |
| Frames a second to one log node | 25,000 to 31,000 | 14,000 to 15,000 | |
| A plain round trip from a log node | 18 ms | 5 ms, sampled at 70 s | |
| After the restart: failed commits | 53%, with no recovery | 21,049, within 3 s | |
| Subscribers on the log, after 2 s and after 11 s | 53, 36 | 14, 7 | |
| Failed queries from 10 s on | **1.1%** | **0.74%** | 0 |

The first run collapsed 10 s after the lag began, as soon as replicas read the log. 200 connections with two reads in a frame saturated each log node's tunnel
with 75,000 packets a second. One connection moves about 100 kB in a round trip, so replication fell with it. The reads' window tolerates 25 ms and did not
react. Frames were meant to be half a round trip apart, but a limit of 4 ms stopped that feedback. Two changes followed, in fe34f0e:

- A fleet shares 80 frames to a log node in a round trip, at most 16 ms apart. Up to 40 replicas nothing changes. This alone accounts for the rows before the restart,
  since both runs had three subscribers then. A fixed interval for each replica was rejected, because it would cost latency on a fast network.
- A child leaves a congested log without a trial. A relay is never as fresh as the log, so 33 had stayed, with over 200 MB/s out of one follower.

What remains is mostly the replicas' machines. They average 1.4 of 2 cores, of which the replica has 0.5 to 0.6, and nearly all failures are refusals for lack of processor time.
Three machines with 0.7 core of steal time had 87% of them. Machines of 3 cores were not tried, and no second run of this kind was made.
The design's own limits are the log nodes' packet rate under lag, and the start: all 200 subscribe to the log before their parents serve, which took 500 MB/s from one node for 2 s.

**A run with `interface = "client"` collapsed**, and was ended before its check. It opened 1,400 connections to the primary, whose tunnel saturated in the first second. Refused commits were
then sent again up to 386,000 times a second, and 4,000 to 14,000 a second were applied, until a minute after the load had ended.
Whether the library's retry budget or the benchmark's resending of open commits allows that was not determined. [client-overload.md](client-overload.md) has the later diagnosis.

## Third attempt

### Setup

TLS, 390 million pages, fetches of 1 to 5 ms, 4 GiB caches, 16 shards of two copies, and otherwise default settings. Every run has a new database.

| Role | Machines |
|---|---|
| Primary; log | 1 with 8 cores; 3 with 6 |
| Page | 32 with 3 cores |
| Replica and its load | 40 with 8 cores. `taskset` gives 4 to the replica and 4 to `bench` |

```sh
porthold init --primary-host P --log-hosts L0,L1,L2 --page-hosts ... --replica-hosts ... --listen 0.0.0.0 \
  --disposable --shards 16 --fill-seed 1 --cache-size 4GiB --fetch-delay 1ms..5ms
porthold credentials
porthold node --cluster cluster.toml NAME --data-dir DIR --allow-faults --create
porthold bench examples/scenarios/fleet.toml --cluster cluster.toml --share I/40 --coordinator R0:7000 --set load_threads=3
```

The machines share their hosts. Steal time ranged from 0 to 4 cores on a replica and from 0.05 to 0.9 on the primary, and moved between
machines within minutes. A plain TCP program moved 33 to 200 MB/s between two idle machines.

Two set-ups measured the load machine and not the product. With 6 cores shared by a replica, its load and the tunnel, query p99 was 80 to 85 ms,
and followed each machine's steal time. With one load thread, which was saturated, query p50 was 58 ms.

### Five minutes, caught up

Commit `c4ea12b` (before its last rebase), 40 connections to the primary, 60 s of warm-up, 144 million queries checked.

| | Result | Target |
|---|---|---|
| Queries | 400,038/s. p50 1.4 ms, **p99 25.1 ms**, p99.9 63 ms. By replica, p99 is 13 to 104 ms with a median of 20 | 25 ms |
| Failed queries | **2,657**, all `OVERLOADED` and all on one replica, whose machine had about a core of steal time | None |
| Commits | 30,010/s, none failed. p50 47 ms, **p99 97 ms**, p99.9 142 ms | 75 ms |
| Snapshot age p99 | 41 ms | |
| Out of the busiest log node | 32 MB/s | 60 |
| Into the primary | 0.97 kB for each commit | 1.6 |

The primary's machine is the limit for commits. It handles about 52,000 packets a second, about two thirds of them its clients' requests and
their acknowledgements, and that takes 80 to 100% of the thread that forwards them. A plain round trip from it then takes 5 to 8 ms
instead of 2, and one pair of machines moves about 100 kB for each round trip: barely the log's 11 MB/s. With 0.2 to 0.9 core of steal time it
fell below that in other runs, and up to a third of a second's commits were refused. A commit also waits for the fetches of those before it on
its connection, so its median is near the tail of a fetch.

### Lag and the mass restart

| Lag of 2 GiB | Before the restart | From 5 s after a cold restart of all 40 | Commits after the restart |
|---|---|---|---|
| By filler, first run | 0.4% of queries fail, on machines with up to 3 cores of steal time | **2.4%** fail | None fails |
| By filler, with the fixes of `read-scheduler.md` | 0.09% fail | **3.1%** fail. From 10 s on, 90% of the failures are on five replicas | 1.6% are refused, on the primary's link |
| By the payments, for 59 s | None fails. The median second has query p99 36 ms and commit p99 109 ms. A log node sends at most 42 MB/s | **28%** fail, and still 20% after 30 s | None fails |

In the first run, every replica had its page sets 0.7 to 1.7 s after its start. The last row is a collapse of the log's followers, which
`read-scheduler.md` describes. Filler takes about a minute, at the rate of one connection.

### Capped links and disks

Each for 15 s, on every node of the role, before `f28b819`, which leaves more of a saturated link to replication.

| Cap | Commits that succeed | Queries that fail | After lifting it |
|---|---|---|---|
| Log links, 100 Mbit/s | **38%**, with a gap of 2.8 s | **75%** | Commits at the full rate in 1 s. Queries fail for 10 s |
| Page links, 410 Mbit/s | **7%** | 13% | Both normal in 2 s |
| Page disks, 1 MiB/s | 85% | 0.01% | No change: the primary's link refused commits before and after too |

Two designs are missing. Under the first cap appends win the link, so commits outrun what the followers can send, and every replica falls more
than `max_staleness` behind: commits need back-pressure from the subscriptions. The writer's 300 ms silence timeout also made it reconnect
six times. Under the second, the primary's fragments queue behind the replicas' pages inside the network.

### Destroyed machines

One run, with two candidates, 5 s from each event. The primary's link refused up to a quarter of a second's commits at other times too.

| Destroyed | Failed queries | Query p99.9, worst second | Failed commits |
|---|---|---|---|
| A relay of level 0, with four children | 0 | 391 ms | 0.8% |
| A page node | 0 | 58 ms | 8% |
| The log leader | 0 | 256 ms | 6% |
| The primary | 9,359: 296 on one replica, and the rest on one that had been failing for 7 s already | Over 1 s | 34%, with a gap of 1.5 s |

The loss of the log leader also deposed the healthy primary, half a second after the election. The likely cause, from reading the code: the
writer reached the new leader both directly and through a follower, and dropped the slower stream. The leader took the close of the newest stream for the writer's
exit. It now tracks each stream (`2c3e1e8`), which has not run on separate machines. Because of that failover, the planned pause hit a replica and not the primary.

### 200 replicas

Five on each of the 40 machines, with 1 GiB caches, 2,000 queries/s each, no lag, and `commit_batch_interval = "4ms"`. **The machines were
overloaded, so this does not test the target.** Each carried five copies of the log in, up to 145 MB/s out, and five replicas' fetches.

| | Before the restart | From 10 s after a cold restart of all |
|---|---|---|
| Commits that succeed | 96% | 99.6% |
| Queries that fail | 2.7% | 12.5%, falling to 4% at 23 s |

Log nodes sent 23 to 47 MB/s before the restart, and the busiest 110 MB/s over the whole run, as children of restarting relays subscribed to the log.

## Summary of the first two attempts

- Both rates held up to 20 replicas, on a database scaled down so that the primary's cache holds most of its working set.
- Forty replicas served 400,000 queries/s on the full database, caught up and 2 GiB behind, beside 10,000 commits/s.
- After a mass cold restart under that lag, queries were still failing 30 s later.

## Second attempt

### Setup

The machines are those of the [first attempt](#first-attempt), with two changes. Each replica's load runs on its
machine, so only commits, fetches and the log cross the network. And there are 32 page nodes at 40 replicas.

| Role | Machines |
|---|---|
| Primary, log | 1 and 3, with 8 cores |
| Page | 16 with 4 cores (8 shards), and 32 at 40 replicas (16 shards) |
| Replica and its load | 5 to 40 with 8 cores. `taskset` gives 4 to the replica and 4 to `bench` |

| Database | Pages | A replica's cache | The primary's cache | Warm-up, then measured |
|---|---|---|---|---|
| Full | 390 million | 4 GiB | 4 GiB | 20 to 35 s, then 10 to 15 s |
| Scaled | 12 million | 1.5 GiB, the same 1.6% as 48 GB of the full one | **16 GiB, which is not to scale** | 50 s, then 12 to 15 s |

The commands are those of the first attempt, with `--share I/REPLICAS`, 512 connections and 10,000 queries/s on each replica.
The commit was `f14341f` up to 20 replicas, and `73921a8` at 40, where each log node's link was capped at 10 Gbit/s.
The runs checked 115 million queries in all.

### Results

No query failed in any row. A failed commit counts as 1,000 ms or more.

| Replicas | Database | Commits/s offered | done | p50 ms | p99 ms | Queries/s in all | p50 ms | p99 ms | Fetches a query |
|---|---|---|---|---|---|---|---|---|---|
| 5 | Scaled | 30,000 | 29,950 | 53 | 112 | 49,990 | 1.2 | 14 | 0.67 |
| 10 | Scaled | 30,000 | 30,117 | 69 | 164 | 99,937 | 1.2 | 14 | 0.67 |
| 20 | Scaled | 30,000 | 30,032 | 108 | 293 | 200,112 | 1.2 | 17 | 0.67 |
| 40 | Scaled | 30,000 | 22,128 | 677 | 1,876 | 399,638 | 2.3 | 99 | 0.69 |
| 5 | Full | 30,000 | 12,836 | 1,000 | 1,496 | 50,034 | 3.1 | 45 | 1.01 |
| 5 | Full | 10,000 | 10,035 | 61 | 157 | 49,987 | 1.7 | 21 | 0.92 |
| 20 | Full | 10,000 | 9,966 | 79 | 194 | 200,058 | 1.2 | 19 | 1.00 |
| 40 | Full | 10,000 | 9,988 | 150 | 358 | 399,952 | 1.6 | 25 | 1.06 |

### Bottlenecks

A machine's tunnel is **one thread**. It saturates at about 0.9 core: at 300 MB/s of large packets, or 60,000 to 95,000 small ones a second.

| Size | Bottleneck | Evidence |
|---|---|---|
| 5, full | The primary's tunnel, in bytes and packets | It received 211 MB/s. No worker of the primary was the limit: with 32 connections it did 22,008 commits/s at 307 MB/s, and its busiest thread used 0.6 core |
| 5, 10, 20, scaled | The primary's tunnel, in packets | 74,000 to 80,000 a second, with the tunnel at 0.9 core and the primary's busiest thread at 0.3 to 0.4. A log node sent at most 98, 110 and 152 MB/s, and a page node 30, 50 and 115 |
| 40, scaled | The log nodes' links as well | 73 subscribers take 11 MB/s each, so each log node sent 250 to 285 MB/s, with 0.6 core of its own work. The primary completed only 5 to 46 appends in a sample of about a second, with at most 4 in flight |
| 40, full | The primary's tunnel | At 0.9 core. A page node sent 112 MB/s at the median and 144 at most, and a log node 88 |

A replica used 1.6 to 1.7 of its 4 cores at every size. A query that misses waits for the slowest of up to five fetches, each with 1 to 5 ms
injected and 2 ms or more of network, so little of the 10 ms is left for steal time, which was 0.3 core.

Tried at 5 replicas on the full database, with 30,000 commits/s offered:

| Workers of the primary | 512 connections | 32 connections |
|---|---|---|
| 8 | 12,836 | 22,008 |
| 3 | 18,078 | 21,548 |

Fewer connections and fewer fetch streams both put more into each packet. Three further runs on the scaled database, with 32 or 40
connections, did 27,760 to 29,727 commits/s. They are not comparable: the read-back of the run before had cleared the primary's cache.

### Lag and mass restart

Forty replicas on the full database, 10,000 commits/s and 400,000 queries/s. The filler for 2 GiB took 61 s, at second 42.
At second 53 every replica got `SIGKILL` and was started with `--cold` at once. 31,492,262 queries and 6,885,368 commits were checked.

| Seconds | State | Failed queries, of 400,000 a second | p50 ms | p99 ms | Commit p99 ms |
|---|---|---|---|---|---|
| 30 to 42 | Caught up | 0 | 1.6 | 25 | 358 |
| 42 to 53 | 2 GiB behind | 0 | 1.6 to 1.8 | 21 to 27 | 120 to 270 |
| 53 to 56 | Restarting | 1,390 to 39,375 | 2 to 442 | 791 to 1,319 | 725 to 1,044 |
| 56 to 61 | Cold | 8,162 to 23,492 | 6 to 121 | 1,057 to 1,507 | 492 to 717 |
| 61 to 65 | | 0 to 203 | 3 to 4 | 248 to 469 | 408 to 815 |
| 65 to 85 | | 4,581 to 36,340 | 3 to 71 | 1,004 to 1,769 | 438 to 1,004 |

The lag alone did not change the latency. After the restart, 4.6% of the queries and 1.7% of the commits failed, and **the fleet had not recovered
when the run ended**. The link cap never bound. The bottleneck is the log nodes' tunnels, at 1.0 core and 75,000 to 177,000 packets
a second, under about 450,000 per-page reads a second. Before the restart there were 24,000.

That state sustains itself. A replica asks the log on every miss until it has the page sets. It loads them one at a time, and pauses
as long as each took. That came to 0.9 MB/s for each replica, about one set a second. The likely cause is the round trip to the log, which
the rate of appends puts at 150 to 300 ms: the reads that the sets would end slow their loading. Several requests in flight, or no pause, were not tried.

The same run on the scaled database, with the restart 17 s after the filler and with 30,000 commits/s offered, **lost commit service**. The links were already full before
the lag. From 3 s after the filler until the load ended 45 s later, no commit was acknowledged in time, and the writer kept reconnecting
because "the log leader is silent". Every open commit was settled afterwards, and all 41,755,480 queries were right. Appends share a
link with subscriptions and per-page reads, and have no priority over them. Two changes would lower the traffic, and neither is built:
sending a page node only its shard's records, which would save 40% here, and relaying the log through replicas.

## First attempt

### Hardware and commands

Virtual machines on shared hosts (AMD EPYC, 4 GiB a core; processors differ by up to a factor of 2, and steal time was
9% when sampled). Traffic passes through user-space tunnels that use each machine's own cores. An idle round trip is about
2 ms, so a query's four steps take 8 ms before any fetch. One plain TCP stream carried 62 to 211 MB/s, and one machine
received 335 to 340 MB/s in all.

| Role | Machines |
|---|---|
| Primary, log | 1 and 3, with 8 cores |
| Page | 4 with 8 cores (2 shards), and later 12 more with 4 cores (8 shards) |
| Replicas | 5 to 40, with 4 cores and a 4 GiB cache |
| Load | One for each replica, or for each two at 40, with 4 cores |

```sh
porthold init --primary-host P --log-hosts ... --page-hosts ... --replica-hosts ... --listen 0.0.0.0 --no-tls \
  --replicas 40 --shards 8 --fill-seed 1 --cache-size 4GiB --fetch-delay 1ms..5ms
porthold credentials
porthold node --cluster cluster.toml NAME --data-dir DIR --allow-faults --create
porthold bench payments.toml --cluster cluster.toml --share I/20 --coordinator LOAD0:7000 \
  --set commits_per_second=10000 --set queries_per_second=3000 --set connections=512
```

`payments.toml` is the `payments` generator on 390 million pages, with 10 s measured after 5 to 15 s of warm-up.
The caches were therefore not warm: 1.1 to 1.8 fetches a query. The commits were `c1c7fe0` (first row), `c9f5870`
(up to 20 replicas) and `5cdd811` (40). At 40 replicas each log node's link was capped at 10 Gbit/s.

### Results

Rates are per second, and query rates are for each replica. A failure counts as 1,000 ms or more.

| Replicas | Shards | Connections | Commits offered | done | p99 ms | Queries offered | verified | p50 ms | p99 ms |
|---|---|---|---|---|---|---|---|---|---|
| 5 | 2 | 512 | 30,000 | 11,627 | 1,000 | 10,000 | 9,910 | 38 | 977 |
| 5 | 2 | 512 | 30,000 | 10,755 | 1,000 | 10,000 | 9,978 | 36 | 794 |
| 5 | 2 | 512 | 5,000 | 4,994 | 28 | 4,000 | 3,999 | 11 | 36 |
| 5 | 8 | 512 | 30,000 | 24,566 | 1,000 | 10,000 | 9,244 | 364 | 1,223 |
| 5 | 8 | 512 | 30,000 | 17,156 | 1,000 | 1,000 | 1,000 | 14 | 43 |
| 5 | 8 | 512 | 30,000 | 15,599 | 1,000 | 1,000 | 1,000 | 14 | 36 |
| 5 | 8 | 512 | 20,000 | 20,026 | 141 | 5,000 | 5,004 | 21 | 104 |
| 5 | 8 | 32 | 20,000 | 19,938 | 398 | 10,000 | 10,043 | 71 | 424 |
| 10 | 8 | 512 | 10,000 | 10,004 | 102 | 3,000 | 2,990 | 17 | 59 |
| 10 | 8 | 32 | 10,000 | 9,990 | 126 | 10,000 | 9,995 | 53 | 311 |
| 20 | 8 | 512 | 10,000 | 9,966 | 141 | 3,000 | 2,996 | 16 | 173 |
| 20 | 8 | 32 | 10,000 | 9,966 | 67 | 10,000 | 9,995 | 70 | 697 |
| 40 | 8 | 512 | 10,000 | 10,027 | 98 | 3,000 | 3,001 | 22 | 88 |
| 40 | 8 | 32 | 10,000 | 9,428 | 1,000 | 10,000 | 6,342 | 909 | 1,383 |

From 10 replicas on, **the commit rate was lowered to 10,000/s** because of the first bottleneck below.

### Bottlenecks

| Size | Bottleneck | Evidence |
|---|---|---|
| Any | The tunnel into the primary | A commit needs about 1.5 fetches of 8 KiB, so 30,000/s need 370 MB/s. The primary received 150 to 323 MB/s, with 2.3 to 3.8 of 8 cores. Its sockets' receive queues were all empty, while the page nodes had 0.3 to 1.1 MB queued and a TCP round trip of 24 to 65 ms |
| 5, 10 | The replica's machine | At 10,000 queries/s with 512 connections, up to 3.6 of 4 cores were busy, of which the replica used 1.0 to 1.7. The rest is the tunnel and steal time. With 32 connections, commands share packets, and the rate held |
| 20 | The same, and the busiest page nodes | The sampled ones sent 100 to 180 MB/s. p99 doubled from 10 replicas |
| 40 | The page nodes' tunnels | 400,000 queries/s need 4 GB/s. The sampled nodes sent 266 to 296 MB/s with about 1.1 cores of their own work. The load generator was saturated too. More page nodes were not tried |

The log was never the limit. With 57 subscribers, a log node used 0.6 core and sent 74 MB/s.

The first guess was that the primary had a lock or a single busy thread, since it received only half of what plain TCP
did. Four times the shards doubled its rate, and the socket queues showed that the bytes were waiting in the network.

Two properties of the design show here, and would on a real network too. A miss moves 8 KiB for a read of 120 bytes, and
every page node receives the whole log, not only its shard's part.

### Lag and mass restart

Commit `f317c8c`, 40 replicas, 8 shards, 512 connections, log links capped at 10 Gbit/s. **The rates were lowered** to 10,000
commits/s and 2,000 queries/s on each replica. The scenario had `lag` with `bytes = "2GiB"` at 15 s, whose filler took 83 s.
At 31 s every replica got `SIGKILL`, and about 1.6 s later all were started with `--cold` within 0.3 s of each other.
6,230,172 queries and 6,882,361 commits were checked, with no violation. No commit failed after the warm-up.

| Second | State | Failed queries, of 80,000 a second | p50 ms | p99 ms | Commit p99 ms |
|---|---|---|---|---|---|
| 5 to 15 | Caught up | 0 | 18 | 161 | 94 |
| 15 to 30, six samples | 2 GiB behind | 0 | 16 to 17 | 77 to 197 | 71 to 116 |
| 31, 32 | Down, then starting | 59,081 and 59,700 | 1,004 and 1,081 | 1,450 and 1,696 | 81 and 226 |
| 33, 34, 35, 36 | Cold | 27,888, 14,549, 5,069 and 166 | 750 to 39 | 1,327 to 778 | 301 to 442 |
| 37 | | 0 | 39 | 432 | 185 |
| 50 | | 0 | 22 | 112 | 147 |
| 65, 70 | | 70 and 432 | 17 | 317 and 561 | 184 and 160 |
| 75 | | 0 | 15 | 69 | 120 |

The lag did not change the median. Queries stopped failing about 4 s after the start. About 3,000 more failed later in the
run, for a reason that was not found.

The link cap never bound: each log node sent 80 to 102 MB/s. **The bottleneck after the restart was the per-page log reads.** A replica
asks the log on every miss until it has the page sets, so the log served up to 261,000 reads a second, with 3.0 to 3.8 cores on each node.
The page sets load at about 0.9 MB/s for each replica, and 43 s later the log still served 69,000 reads a second. A faster pace is
the next thing to try.

The first attempt failed in the benchmark itself. Only the coordinator advanced its `SINCE` past the 6 million filler commits, so
the other 19 load machines got `UNKNOWN` for every later commit, and 463 commits/s succeeded. The coordinator now sends its LSN
with each restart of the clock. No automatic test covers this, because it takes more than 4 million commits.
