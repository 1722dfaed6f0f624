# Checking every answer on many load machines

## The problem

Share 0 collected every history and checked it alone. Five minutes of 40 shares at 10,000 queries/s are
120 million queries, or 17 GB at the 138 bytes that a record took. That is 40 s on share 0's link at best, half of its disk,
and 21 minutes of one core at the 10.8 us a query measured below. Any share's failure also ended the run without a report.

All timings here are from one 32-core machine that was shared with other work, at a load average of 15 to 90.
Nothing here was run on separate machines.

## Who checks

A query's verdict depends only on its own record and on the commit history. The record holds the session's token and
the bounds from its own machine, and there never was a property across machines' queries. So each share can check its own.

| Option | Cost | Outcome |
|---|---|---|
| Share 0 sends the commit history to each share | 829 MB each: 77 s for 40 shares and 390 s for 200 at 420 MB/s, by arithmetic | Only as the fallback |
| Share 0 forwards commits during the run | 1.6 MB/s for each share, or 64 to 320 MB/s from a machine that is being measured | Not built |
| A compact encoding of the model | About a quarter of the bytes by estimate, and a second format | Not built |
| A chain, in which each share serves its copy while it grows | Each machine receives and sends 829 MB once, whatever the share count | Chosen |

A share whose source fails resumes from share 0 at its offset. The checks of commits, which need every share's, and the read-back stay on share 0.

A synthetic history of the full size had 10.2 million payments, 5.95 million filler commits and one share's 3.4 million queries:

| Threads | Model | Model and queries | Peak resident size |
|---|---|---|---|
| 4 | 4.3 s | 14.7 s | 918 MiB |
| 1 | 12.2 s | 49.0 s | 914 MiB |

That share's statistics for 340 s were 1.6 MB, and took 33 ms to merge. They carry every histogram bucket, so the merged percentiles equal those of
one checker, which a test compares. The read-back, of up to 60 s, now overlaps the check and is the longest step after the load.

## A share that fails

Its commits change the same hot pages that everyone reads. Without their LSNs, nearly every later answer on every share is uncheckable.

| Option | Outcome |
|---|---|
| Check only up to the last LSN known to be complete | It leaves out exactly the time after the fault |
| Let only safe machines commit | The sessions elsewhere lose their writes, and so the check of read-your-writes |
| Read the missing commits from the log | The model would depend on the system under test |
| Generate the share's commits again, and send them with the same ids | Chosen |

Shares stream their commit records to share 0 every second. After a failure, share 0 runs that share's generator, skips the recorded commits and sends
the rest. An id that had committed returns its LSN. Its `SINCE` is that of the thread's last recorded commit, which precedes any attempt.
This needs ids that do not depend on thread timing, so each thread of a share has its own counter. A run without shares keeps its one counter, since that
keeps the ledger's tail on one page.

A share stops after 15 s without the coordinator, and the coordinator takes over after 20 s. A process that is paused for longer and then resumed can
still send the commits of its last `timeout`. They have the same ids, so they commit once.

Two local runs had 40 shares, 2,000 commits/s and one share paused for good. Both checked every answer of the other 39. In the first, 4,428 commits failed
in the 10 s from the takeover on. In the second, with the same binary, none did. The generator's lateness had doubled in the first, so the shared machine is the
likely cause, but that is not proved. Reading the code for it showed that the backlog counted as urgent and was sent 2,048 at a time. It now starts at 128.

## Connections

`connections` could not express 40 connections to the primary beside 512 to each replica, and every load thread opened at least one. `primary_connections`
is exact. Only the threads that get a connection send commits, so with 200 shares and 40 connections, the sessions of 160 shares only read.

Shares that took whole replicas had no connection to the other shares' replicas, so their commits could not follow a failover. They now connect to the
candidates, for commits only.

## Deliberate breaks

| Break | Test that failed |
|---|---|
| Other shares' findings are dropped | `reports_a_wrong_answer_that_only_the_last_share_received` |
| No takeover | `reports_a_killed_share_as_missing_and_still_checks_every_answer_of_the_others` |
| No connections to candidates, as before | `shares_reconnect_to_restarted_replicas_and_follow_a_failover` |

## Filler is not limited by the harness

Filler for 2 GiB took 61 s on separate machines, or 98,000 commits/s. The guess was too little pipelining. But 16,384 commits are in flight already, and on one
machine with one replica, 512 MiB took 16.2, 15.5 and 15.6 s with 0, 5 and 20 ms added to each append. The harness used 0.23 core, while about 12,000 commits waited
inside the primary, whose busiest thread used 0.76 core of an oversubscribed machine. On separate machines, three log nodes also had to send 2 GiB to each of 40
replicas, which is 68 s at 420 MB/s. Larger filler commits would be faster, but would be another workload. Nothing was changed.

`hold-lag` builds a lag from the workload instead. The page nodes could already hold a distance, and only the scenario action was missing.
