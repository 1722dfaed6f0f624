# Past their peak, Redis clients lost most of their goodput

- **Found by:** the tester of limits, with `tests/bugs/manual/untagged_overload_collapses_commits.toml`.
- **Promise:** Overload never sustains itself, and goodput stays at 80% of the ideal.
- **Symptom:** At twice the peak, 6 to 40% of the peak succeeded in time, and commits failed for seconds afterwards.
- **State: open.** Both attempts below were undone, because they refused plain use: [scans](scan-refuses-small-pipelines.md), [payments beside a bulk load](bulk-load-refuses-payments.md)
  and [bulk loads](parallel-bulk-load-without-timeout.md). Only the inbox's deque and the preformatted refusal remain.

The figures are single runs in the overload matrix's cgroups, on 6 cores of a machine with a load average of 50 to 85, which changed a node's speed by up to half. **The full size was not run.**

## Commits

The tester blamed the wait in the sockets. But a primary on one core did not collapse with 16, 96 or 512 connections: its workers shed the excess. It did once only the
sequencer's thread was limited, which is the bottleneck on many cores.

**Cause.** Admission counted the log's queue and the workers' rounds, but not the inbox. The Rust client's window happens to bound that, and 512 pipelines do not.
A refused commit also passed through the inbox, to find an earlier attempt, at about 40% of a commit's cost. And the driver evaluated 65,536 operations before it yielded
to the log writer, so the log looked slow, which caused more such refusals.

**Attempt.** `SequencerDelay` estimates the inbox's wait, and the port refuses a commit for it before the sequencer sees it. The driver yields after 4,096 operations.
The commits that it leaves are in a deque, so that a round does not move all of them.

| The sequencer has 0.15 core; 512 connections | Offered a second | In time, in each second |
|---|---|---|
| Before | 50,000 | 468, 0, 0, 0, 0, 8,036, 0. None in the next second either |
| The estimate refuses inside the compute | 40,000 | 0 to 8,918 |
| It refuses in the port | 40,000 | 0 to 6,869 |
| And the driver yields after 4,096 (final) | 40,000 | 10,112 to 13,975 |
| The same | 30,000 | 12,628 to 15,602. Three fail later |
| The same, just above the peak | 16,000 | 12,978 to 15,628 |

## Queries

**Cause.** A turn takes 32 KiB, so with few connections the rounds stay short while the backlog grows in the sockets, where nothing counted it.

**Attempt.** `ReadBacklogClock` times a backlog by the turns of other backlogs. The commonest refusal is no longer formatted each time.

| The replica has 0.25 core, for a peak of 45,000 to 60,000; 32 connections | Offered a second | In time, in each second |
|---|---|---|
| Before | 120,000 | 54,806, 0, 51, 955, 4,439, 5,580, 7,472. Late replies continued for 1 s |
| The backlog raises the worker's standing wait | 120,000 | 7,671 to 38,952, and once 0 for a second |
| Each backlog refuses by its own wait | 100,000 | Once 5,835 to 8,729 for six seconds. One worker never caught up, because the other admitted queries whose later steps went to it |
| And by the longest wait of any worker | 100,000 | 125 to 38,242 in alternate seconds, since the overload was forgotten after 300 ms |
| And the overload is remembered for 2 s (final) | 100,000 | 50,933, **930**, 26,354, 29,068, 19,845, 24,544, 13,955. 39 were late after the first second |
| The same with 128 connections | 80,000 | 26,299 to 49,748 |

`FIONREAD`, which the tester proposed, sees only the receive buffer, and most of a backlog is at the sender. On loopback a short read does not even prove that the backlog
has ended, which made the first test fail in 3 of 12 runs. A backlog therefore continues if 8 KiB have arrived by the end of the turn.

**The attempt stayed short of 80% for queries.** In a deep pipeline a refusal costs about as much as a hit, since both are mostly copying, decrypting and parsing. For a query of four
steps at twice the peak, that bounds the goodput at two thirds of the peak. The overload's second second is also mostly refused, while the first one's backlog drains.

## Tests

`saturated_sequencer_refuses_the_excess_and_recovers_at_once` and `sheds_untagged_reads_whose_backlogs_compete_for_a_worker` are expected to fail.
A new attempt must also pass the scripts of the three regressions.

## Not tried

- **Commits:** Keep deep pipelines with long timeouts out of the inbox once its wait exceeds about 25 ms, or let short timeouts overtake them. Refuse at a sixteenth only what would be late.
- **Queries:** Bound a backlog's wait by a measured age, such as the time to consume the bytes that were queued at a sample. Apply no other worker's wait to a connection without a backlog.

## Throughput

A tester measured a third less saturated commit throughput with the attempt, but compared a build without LTO against one with it. These are the median times for
128,000 commits of 50 operations on 8 connections, in alternating runs on a busy machine.

| Build | Runs | Seconds |
|---|---|---|
| Before the attempt and the single queue of commits, with LTO | 13 | 2.67 |
| The attempt undone, with LTO | 13 | 2.72 |
| The same without LTO | 5 | 3.79 |
| That, and the driver yields after 4,096 operations | 5 | 3.76 |
