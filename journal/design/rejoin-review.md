# Independent check of the rejoin rule and the simplified request path

A model that wrote none of it reviewed the code after `fa517c0`. It found one loss of acknowledged commits.

## An old restart record became trusted

1. A log node is moved to another machine. The old one keeps a directory and a record that match.
2. With the third node down, the moved node and the leader commit.
3. The node is started on the old machine. Both others answer, so it begins a full recovery: it adds its start id to the old record, and announces it.
4. The leader dies, or the node does, before the copy of the log ends.
5. The third node now confirms the old record. The two form a majority without the commits of step 2, unless some observer reports them first.

That is one old disk and some crashes, so it is within the failure budget. In the test, the log ended at LSN 35,217 after 70,417 had been acknowledged.
Each half had a test: an old record, and an interrupted recovery with the current record.
A full recovery now replaces a record that no other node confirms, before it announces anything.

## Other defects

| Defect | Cost | Fix |
|---|---|---|
| A child left a congested log 1 s after it subscribed, and dropped the batch that arrived next | With no usable relay and batches that took over 1 s, it never advanced | `d9edd69` counts from the first batch |
| A subscriber left a congested leader in the same way | With no follower, it received nothing in 60 s | `4799d26` delivers the packet first |
| The log's calls and the relays' messages changed, and the protocol version did not | `fa517c0` passed the version check of a build that lacks its calls | Version 4. The two binaries now refuse each other, and name both versions |

The first two have a test that failed before the fix.

## What was read

| Code | The question | Why it holds |
|---|---|---|
| Fragments from the tail | Can a discard, or another record at the same LSN, follow the record that is used? | A discard precedes the page records of its LSN, the last record is taken, and only above every evicted LSN |
| The tail and the index in shared memory | Can a lookup see an earlier process's bytes, or raise SIGBUS? | The slice covers only what was allocated and zeroed, and the rest becomes private before a random write |
| One call to the log | Can a read-only client write, search ids or report, directly or through a follower? | Every first request is checked on the node that serves it. Only the direct write had a test, and now all six do |
| Rounds | Can a caller get the reply to an earlier request? | Taking a round closes it, and its request is sent afterwards |
| A ReadIndex round returns the view at its start | Can anyone have seen a later end before the reader arrived? | The driver publishes a commit in the step that sends it, before it takes another reader |
| The writer without batching | Can a resend split a batch? | A batch is one entry, and the sequencer skips what the log has |
| Batches at the client port | Can a reused key get another connection's bytes? | A batch ends before a connection is added, and only a connection's own result removes it |
| The streaming checker | Can a query go unchecked? | One outside the window is kept or deferred, and the last window has no end |

## Changed tests and verdicts

| Test | Change | State |
|---|---|---|
| `no_node_serves_until_every_disk_is_marked_and_the_highest_mark_counts` | Failed once under load. It marked current disks, so the two unmarked nodes could rejoin before the marked one answered | It now copies the disks back, and another test covers current disks. Delaying each node's start by 400 ms failed no other of 77 log tests |
| The overload matrix's ideal | For a cell under 80% of a sweep's peak, it is the median of longer runs at that peak's rate | **Looser.** No lower rate is tried if those collapse. The verdict still prints the share of the peak |
| The overload matrix's limits | `primary-link` and `log-cpu` are tighter. A run whose generator is 100 ms late is invalid | No looser: an invalid run does not pass |
| Low disk space; a cancelled request's slot | The rules were replaced | Their successors test the new rules |
| The simulation | One random draw is gone | Seeds with relays now give other runs |

Slow followers, large records through relays, replaced relays, a cut-off page node, a paused shard, departed clients, short stalls of the log, invalid replies,
slots of expired fetches, slow id searches and refusing nodes each still have a test.

## Runs

`directed.py` now kills log nodes during their start beside a dead one, and returns an old disk with a current, old or missing record, with and without
an interrupted recovery. Before the fix it failed exactly the case above. `fleet.py` restarts log nodes while another is down, and requires a recovery by the record.

One 32-core AMD EPYC machine under other load, data in memory, and an optimized build without LTO. So these runs say nothing about speed or fsync.
None had a violation or an overdue request, and `fleet.py` found no leak.

| Commit | Command | Commits | Reads or queries |
|---|---|---|---|
| `aaf6001` | `fleet.py --seed 201` | 117,184 | 973,607 |
| `aaf6001` | `fleet.py --seed 203 --unmarked` | 99,727 | 833,080 |
| `aaf6001` | `tests/independent/run`, without its SQLite part's counts | 60,865 | 251,465 |
| `aaf6001` | `directed.py`, 12 checks; `mutate.py`, 51 of 51 mutations caught | | |
| `aaf6001` | `chaos --seed 204`, `resp` | 1,592,302 | 339,789 |
| `aaf6001` | `chaos --seed 205`, `client` | 1,323,407 | 308,959 |
| `aaf6001` | `chaos-relays --seed 206`, `resp` | 349,727 | 303,116 |
| `834a0f7` | `chaos-relays --seed 202 --set shared_connections=false`, `client` | 651,181 | 321,420 |
| `834a0f7` | `chaos --seed 101`, `client` | 2,122,675 | 362,437 |
| `834a0f7` | `fleet.py --seed 207 --seconds 70` | 54,370 | 301,525 |

A temporary script ran the recorder for 60 s on `834a0f7` with a private `/dev/shm` of 200 MiB. It filled that 12 times, resized caches 153 times, restarted computes
28 times, and overwrote a dead compute's tables with random bytes 7 times. All 76,707 commits and 370,636 reads were exact, and no node crashed.

Two earlier `chaos` runs were starved of CPU, with a generator over 1 s late. One had 14 s without a commit, which seed 101 did not repeat with more CPU, and whose cause
was not established. In the other a replica reached 747 MiB against a rule of 640, and was at 504 in the next 20 s. So that is no leak, but what held the memory was not
identified. A log node ended that run at 960 MiB against a rule of 758.

`overload`, with a fifth of its capacity, 4,000 commits/s and no `replica_cores` on 4 cores, failed no commit and served 3,551 queries/s in the overload, against 2,553 on
`fa517c0`. In a scaled-down `prewarm` the hit ratio returned in 1.6 s, against 1.5. One run each.
