# Faults under load at 30,000 commits/s

The targets: 30 minutes of `chaos` with no violation and no hang; commits resume within 3 s of losing
the primary and within 2 s of losing the log leader, while replica reads continue.

**The 30 minutes are clean and both outage targets are met.** Some queries still fail for 3 s after a
primary is paused. Those runs are in the last two sections, and the earlier attempts come first.

Every run, unless it is called scaled down: an otherwise idle 32-core VM (AMD EPYC, 125 GiB), a release build, and the cluster and
workload of `chaos.toml`: 3 replicas of which 2 are candidates, 2 shards of 2 copies, 256 MiB caches,
30,000 commits/s offered, 2,000 queries/s for each replica, a 1 s timeout, 1% of commit replies lost.

## Chaos

`porthold bench chaos --seed SEED --set duration=DURATION`

| Commit | Seed | Duration | Fault actions | Commits/s acknowledged in time | Violations | Longest outage |
|---|---|---|---|---|---|---|
| 340b22b | 1 | 50 s | 55 | 23,644 | 0 | 4.5 s (every node was down for 3.8 s) |
| c9f5870 | 2 | 600 s | 487 | 25,732 | 0 | 4.9 s (every log node was down for 3.3 s) |
| 5cdd811 | 3 | 440 s | | | **not checked** | |

Seed 2 checked 17.7 million commits (2.1 million of them filler) and 3.1 million queries.

Seed 3 resumed after every round and reached the end of its workload. It then stayed in "settling open
commits" for 43 s, until an outer `timeout` ended it. The harness itself gives up only after 61 s
without progress. No node logged an error. This is a possible hang, and it is not diagnosed. The
hypothesis: while the writer is saturated (see below), a load thread resends only 128 open commits at a
time. One that waits for more than 4,000,000 commits, about 133 s, gets `UNKNOWN since=... is too old`
for good, as specified, and the harness resends it without end. To confirm it, run seed 3 to completion
and read `commits.unsettled`.

## Single faults

`chaos.toml` with `warmup = "10s"`, `duration = "40s"` and a fault list in place of `[chaos]`: log-0,
log-1 and log-2 are each down for 3 s from 13, 20 and 27 s, the primary from 35 to 41 s, page-0 from
43 to 45 s, and replica-2 from 46 to 47 s. The leader was not identified, but taking down each log node
in turn includes it. An outage is the longest time without a commit acknowledged within its timeout.

| Commit | Seed | Fault | Log outage | Primary outage | Commits/s | Failed queries | Violations |
|---|---|---|---|---|---|---|---|
| 340b22b | 0 | `kill` | 154 ms | 324 ms | 29,832 | 0 of 299,675 | 0 |
| 5cdd811 | 1 | `kill` | 167 ms | 389 ms | 29,847 | 0 of 300,453 | 0 |
| 340b22b | 0 | `pause` | 461 ms | 1,502 ms | 28,931 | 25,196 of 299,675 | 0 |

No query failed during the log pauses. The failures began with the primary's pause.

## A promoted replica drains its backlog slowly

After the primary is paused, a third of all queries fail (one replica's share), and commit p50 stays
near 400 ms in place of 8 ms, for more than 10 s. In seed 2 such periods lasted up to about 90 s. Three
short runs paused the primary for good at 7 s, after 5 s of warm-up, with seed 0 and no violation:

| Commit | Duration | Connections | Outage | Commit p50 | Commits/s | Failed queries |
|---|---|---|---|---|---|---|
| 4d214ce | 10 s | 512 | 1,537 ms | 417 ms | 26,140 | 12,782 |
| 4d214ce | 10 s | 2,048 | 1,557 ms | 397 ms | 23,657 | 12,309 |
| 5cdd811 | 14 s | 512 | 1,570 ms | 426 ms | 26,585 | 20,018 |

The first guess was wrong: that the 512 connections were the limit, because a change between reads and
commits on one connection waits for the earlier commands. Four times as many did not help.

The new writer is short of CPU. It applied 34,000 commits/s at most, which leaves little for the
backlog. Its four workers were 85 to 87% busy, and a thread named `porthold`, not identified, 99%. The
original primary has eight workers and uses 4.5 to 5 cores at this rate, but a node's thread count came
from its configured role. The profile is flat: `History::walk_tail` 9.6%, `Registration::install` 7.0%,
`memmove` 6.8%. A query on that node has four steps, each pipelined behind commits, so it exceeds 1 s.

A candidate now gets the primary's thread limit. Its effect is measured below, but not by itself. A replica
that is not a candidate still has four workers after `porthold promote`, unless `process.thread_count`
is set.

## Seed 3, run to completion

On `b36b0ea` and a 32-core VM, `porthold bench chaos --seed 3 --set duration=440s` finished in 488 s: 438 fault
actions, 10.5 million acknowledged commits, none unsettled, and no violation. So the stall above did not recur,
though its cause was never established. With this run, 18.2 minutes are checked and clean.

## The stall in settling

The hypothesis was right about the mechanism. With one remembered id, two concurrent commits and lost replies,
the first commit's resend gets `UNKNOWN since=... is too old`, and the harness resent it until its own timeout.
`a_commit_whose_since_has_become_too_old_is_not_resent_for_ever` hung for its full 60 s before the fix. The fault
is the harness's: the reply is as specified. The interrupted run left no history, so that this is what happened
in it remains an inference. No other path was found that keeps a load thread alive without progress.

- That reply now ends the commit. Its outcome is reported as unknown, and its pages are no longer checked.
- So it should not happen. A thread resent 128 open commits at a time, in the order of their last failure, which
  is about 320 a second when a saturated writer takes 400 ms. The oldest now go first, and one that has been open
  for 10 s gets a limit of 2,048.

## Corrupt caches

A fifth of the faults on a single compute now kill it, corrupt or truncate its shared memory file, usually its
saved hot list too, and start it warm. Damage at uniform offsets would nearly always fall in the part of a page
that no query reads, so it picks one extent of the sparse file and half the time aligns to the start of a page.
A compute first saves its list after a minute, so a missing one is fetched from a peer before it is damaged.

With the frames' checksum ignored, `answers_correctly_after_restarts_from_corrupt_caches_and_hot_lists` fails. In
a scaled-down run of 420 s, the computes rejected 421 frames and 12 lists.

## Disk

These runs showed that restarts kept the log from ever being truncated: see
[retention-across-restarts.md](retention-across-restarts.md).

## Thirty minutes

Commit 4096a86, `porthold bench chaos --seed SEED --set duration=300s`, one run after another.

| Seed | Fault actions | Commits/s acknowledged in time | Failed queries | Longest outage | Peak disk | Violations |
|---|---|---|---|---|---|---|
| 1 | 312 | 25,138 | 117,622 | 4.8 s | 10.9 GiB | 0 |
| 2 | 331 | 26,409 | 56,421 | 3.6 s | 11.9 GiB | 0 |
| 3 | 356 | 25,801 | 81,099 | 4.1 s | 11.4 GiB | 0 |
| 4 | 312 | 25,944 | 120,888 | 5.0 s | 10.5 GiB | 0 |
| 5 | 321 | 25,274 | 105,601 | 5.3 s | 10.2 GiB | 0 |
| 6 | 325 | 24,283 | 170,670 | 5.9 s | 11.5 GiB | 0 |

In all: 46.4 million acknowledged commits, 7.4 million of filler, 10.3 million verified queries, 89 wiped disks
and 95 corrupted caches, from which 2,888 frames and 40 hot lists were rejected. No commit was unsettled, no
query unchecked, and no node logged an error. Fewer than 30,000 commits/s are acknowledged because the load
continues through faults that stop every commit for up to 4 s. Seed 6 was short of host CPU. These are six
databases of 5 minutes each, so they say nothing of one that has aged for 30.

Scaled-down runs of 150 to 420 s on the commits before it were clean too, among them `position=latest`,
`roll_forward=false`, and `log_retention=1s` with seven faults at once.

## Single faults again

Commit 4096a86. `chaos.toml` with `warmup = "8s"`, `duration = "32s"` and a fault list: each log node is down for
3 s from 9, 14 and 19 s, and the primary from 26 to 37 s.

| Fault | Seed | Longest log outage | Primary outage | Commit p50 in the seconds from 26 s, ms | Failed queries of 240,000 |
|---|---|---|---|---|---|
| `kill` | 1 | 131 ms | 374 ms | 116, 8, 8, 7, 7 | 0 |
| `pause` | 2 | 548 ms | 1,557 ms | 1,139, 424, 151, 15, 8 | 961 |
| `pause` | 3 | 501 ms | 1,565 ms | 1,155, 453, 226, 25, 10 | 1,504 |

The promoted candidate now drains its backlog within 4 s of the pause, where it took more than 10 s. No query
failed while a log node was down. All the failures are in the seconds from 26 to 29, at most 730 of the 6,000 in
a second. One run on 683f82e, on 24 cores of another machine, had 22.

The likely cause is not confirmed, since the report does not split failures by node. The harness keeps sending a
third of its queries to the promoted candidate, on the connections that now carry the backlog of commits, and a
read waits for the commits before it on its connection. A scaled-down run with only 16 connections showed that
effect in the extreme: with the nodes nearly idle, commits queued for seconds whenever a replica was the writer.
Separate connections for commits and queries were not tried.

## Thirty minutes for release 0.4.0

Commit d34d751, 300 s for each seed, on 28 of 32 cores. Builds and bug scripts ran beside them, most of all beside seed 1. No run had a violation or a hang.

| Seed | Fault actions | Commits checked | Commits/s acknowledged in time |
|---|---|---|---|
| 1 | 214 | 4,882,900 | 13,564 |
| 2 | 244 | 8,048,615 | 23,588 |
| 3 | 323 | 9,250,107 | 25,483 |
| 4 | 282 | 8,556,465 | 25,971 |
| 5 | 292 | 8,393,672 | 24,833 |
| 6 | 328 | 9,040,793 | 26,466 |

## Thirty minutes with every tier, for release 0.5.0

Commit 11ac463d, with peer reads, the SSD tier and relays. The two runs shared 28 cores with each other, the simulation and the check from outside, at load averages of up to 235.
Neither had a violation or a hang. About a seventh of the commits failed, under the faults and that load.

| `porthold bench`, with `--set duration=30m` | Fault actions | Queries checked | Commits checked | Misses served by the SSD, a peer and a fetch |
|---|---|---|---|---|
| `chaos-tiers --seed 41` | 1,499 | 8,399,332 | 19,868,831 | 46%, 34%, 16% |
| `chaos-tiers-shared-memory --seed 42` | 1,570, and 6,239 killed readers | 48,272,300 | 20,015,686 | 27%, 57%, 14% |

The simulation ran the 100,000 seeds from 1000100000, which all have every tier, on the same commit. None failed.
