# Replicating the log

## The problem

The log must take 30,000 commits a second with a latency near one fdatasync, carry a 1 GiB record
without an election, and let a node with an old disk rejoin safely. Raft's safety proof assumes that a
disk never forgets, so the last part needs control over when a node starts to vote.

## The library

| | `raft` 0.7 | `openraft` 0.10 |
|---|---|---|
| Shape | A state machine with no I/O; we own the loop | Owns its tasks, and calls our storage and network |
| Recovery rule | Do not create the `RawNode` until the disk is repaired | Not examined in depth |
| Dropping, reordering or splitting messages | Free | Behind its replication tasks |
| Build | Runs a `protoc` binary that `protobuf-build` bundles | No `protoc` |

`raft` was chosen for the control, after reading its source. No `openraft` version was built or timed.
The cost: the bundled `protoc` covers Linux (x86, x86-64, AArch64, POWER), Intel macOS and Windows, so
Apple silicon needs a 3.x `protoc` on the path. Its `protobuf` 2 parser never sees network input,
because messages are converted field by field to our own prost type.

What the source showed, and what followed:

- **Entries are read on the Raft loop.** So the library gets entries without payloads, and each peer's
  stream attaches them, from memory or from disk on a blocking thread. The loop does no I/O.
- **Every heartbeat response resends the last append**, and each ReadIndex round is a heartbeat. A
  follower being probed would get the same megabyte thousands of times a second. The link drops repeats.
- **A follower's heartbeat response waits for its disk.** A long write would then fail check-quorum.
  It promises nothing about the log, so it is sent at once.
- **Committed entries are handed over only once they are on the local disk.** A majority has them, so
  they are published from the commit index, and one slow disk is not in the latency.
- **A heartbeat whose commit index is past the follower's log is a panic**, and a leader never lowers
  a follower's match index. Copying the most up-to-date log before rejoining avoids both.

## Other decisions

- **A huge record is one entry**, split only on the wire. Splitting it over entries would need an
  abort record for a leader change in the middle, in every reader.
- **Frames are never overwritten.** A conflicting suffix is replaced by appending. Each frame names
  the previous entry's term, so a segment that lost its end cannot be joined to the next by mistake.
- **Torn or damaged?** All three nodes can be torn by one power loss, so a torn tail must not count as
  a lost disk. The first design scanned for valid frames after the bad one. Saving the synced position
  in the manifest every 2 s is simpler, and also detects deleted segments. The last 2 s were
  closed later: see [lost-log-records.md](lost-log-records.md).
- **Clients find the leader by asking all nodes**, and a follower holds the request until it leads.
  Nobody polls during an election.

## Measurements

A 32-core AMD EPYC VM that other builds and tests shared, at load averages of 40 to 150, so the
latencies mostly measure the scheduler. There is no figure from a quiet machine yet. Single runs of the
`log_load` example, with three node processes on one disk and commits of 353 bytes.

| `log_load` | Append p50 / p99 | Cores: leader, followers |
|---|---|---|
| `steady 8 30000 1 0` | 4.1 / 14.8 ms | 0.80, 0.53 |
| `steady 5 30000 45 0` | 2.6 / 9.4 ms; to a subscriber 2.9 / 7.3 ms | 1.52, 1.23 |
| `steady 5 30000 45 41` | 3.4 / 11.2 ms; status 1.6 / 6.7 ms | 2.47, 1.20 |
| `steady 4 150000 45 0` | 35 / 179 ms | 1.32, 1.33 |
| `fill 2048` | 228 MiB/s | 2.5, 2.0 |

| Fault, under `steady 4 30000 3 0` | Longest append | Longest delivery |
|---|---|---|
| Leader killed / paused / isolated | 202 / 635 / 586 ms | 213 / 635 / 672 ms |
| Follower killed / paused / isolated | 63 / 52 / 40 ms | 152 / 66 / 338 ms |

Those runs had no election but the three that the faults caused. The in-process tests at a load
average near 180 did have spurious ones.

Fan-out cost about 0.7 core for 15 subscribers at 950 batches a second, or 50 us a message. Wakeups are
now paced at 50 us for each subscriber, which caps fan-out near one core when commits are faster. The
gain is unmeasured: the shared machine never exceeded that rate.

At load averages of 90 and more, 8 of 10 runs with 45 subscribers in one process had a p50 of 0.2 to 2.5 s
or completed nothing. The guess was that 30 ms stalls made every subscriber reconnect, which caused the next stall,
so the timeout now backs off. At a load of 77 neither version collapsed in three alternate runs each,
so the guess is unconfirmed.

## Bugs that the tests found

- The disk thread read the log's end from a cursor that recovery had already advanced, when the thread
  was slow to start. It damaged the last segment. The frame checksums caught it, and the node failed
  without answering wrongly.
- Seed 2 of the random fault test, after about 70 rounds: a writer reconnected, its old stream then
  delivered its records, and it skipped them on the new stream, whose handler saw a gap and refused the
  writer for good. It first looked like lost commits. Four seeds of 250 rounds then passed.

## Deliberate breaks

| Break | Caught by |
|---|---|
| Recover without hearing from both nodes | `an_old_disk_does_not_vote_until_it_has_heard_from_both_others` |
| Recover without copying the log | The same, once repaired: its lagging node was behind a cut link, which delivered the entries when it healed |
| Adopt the lowest term | `an_empty_disk_adopts_the_highest_term` |
| Ignore the failure budget | `refuses_service_with_two_lost_disks_and_keeps_the_evidence` |
| Status without ReadIndex | `a_leader_without_a_majority_answers_no_status` |
| Status before a commit in the term | `a_new_leader_answers_no_status_before_it_commits_in_its_term` |
| Acknowledge a fenced writer by LSN alone | `a_deposed_leader_neither_acknowledges_nor_shows_its_last_append` |
| Append in an old epoch | `accepts_only_new_bytes_at_the_end_in_the_current_epoch` |
