# Who may replace a SQLite primary

A shell with `role=primary` was stopped with `SIGSTOP`. A second open without `takeover=1` succeeded, although
the manual said that it is refused. When the first shell resumed, its next query returned the value from before
the second one's commit. There were two causes.

## The log could not tell a stall from an exit

`is_writer_active` turned false after a second of silence or when the stream closed, and `promote_if_vacant`
accepted either.

| Option | Why not |
|---|---|
| A longer timeout | Any stall longer than it has the same result, and a crash would wait for it |
| Count an open stream as active | HTTP/2 keepalive closes it after 5 s of silence. Failover also needs the short timeout |
| Record a clean close in the log, and require it | A crash, or an exit while the cluster is down, would always need `takeover=1` |
| **The leader reports a silent writer separately** | Chosen. Candidates still replace one, and `promote_if_vacant` does not |

A stream that ends less than 4 s after its last packet was closed by the writer's side, since keepalive takes
longer. The leader keeps this in memory only, so a new leader treats a writer that has not connected within a
second as gone, as it must after a restart of the cluster.

## A deposed primary trusted `max_staleness`

Its reads needed a confirmation only every 5 s, as a replica's do. The primary's process now asks the log
before a read if it has not done so for 800 ms, which is less than any silence that lets another process take
the role without `takeover=1`. The cost is one round trip every 800 ms, and that its reads wait after 0.8 s of
a log outage instead of 5 s. It is in the SQLite crate, because a compute node's `MIN` reads promise only
`max_staleness`.

The first version took a `Latest` snapshot for this. An existing test then hung: that also waits for the
process's own commit that is durable but not acknowledged. `confirm_primary` asks only who the writer is.

## The tests on 23d1ca3

| Test | Failure |
|---|---|
| `test_stalled_primary_keeps_its_role` | The second open succeeded |
| `test_primary_that_was_replaced_during_a_stall_reads_no_old_value` | It read 1 after 2 was committed |
| `primary_that_has_not_heard_from_the_log_reads_no_old_value` | The read succeeded while the log's status was held |

## A lost connection is not a close

On faf9f36, a running writer lost its role in two ways. The leader took the death of a forwarding follower for the
writer's close, and a new leader took a writer that had not connected within a second for closed.

| Option | Result |
|---|---|
| Ignore the end of forwarded streams | Leaves the change of leader, and a forwarded writer could never close |
| A new leader takes every writer for silent | Each restart of the log would need `takeover=1` |
| Only a close message ends the role | Each crash would need `takeover=1` |
| **A close message, or the end of a direct connection, recorded in the Raft state** | Chosen |

The record is an entry with effects and no payload, so no LSN moves. The end of a connection is recorded at once, and
reversed if the writer reconnects. It counts only after a second, so an open after a crash now waits that long.
Failover candidates still see the writer as inactive at once. The cost is that a process that ends while the log is
down needs `takeover=1`. Older data has no record, and counts as closed, as does the epoch of a restore.

The first version let a dropped writer reconnect to deliver its close. Two tests of lost records failed, because it
reached the restored log and reported the old history. Only `LogWriter::close` reconnects now.

## A replaced primary renewed its lease

After learning that it was replaced, the process caught up once, and then read for 800 ms without asking. Now only a
confirmed primary renews. A takeover also waits 800 ms before its open returns, which removes the manual's exception for
that period. Waiting in the log instead would have delayed every promotion of a compute node, which has no such lease.

| Test | Failure on faf9f36 |
|---|---|
| `test_replaced_primary_reads_each_commit_of_its_successor` | 846 of 2,000 reads were old, on a loaded 32-core VM. Now none is |
| `replaced_primary_reads_every_commit_of_its_successor` | A read succeeded while replay was paused |
| `writer_stays_open_when_the_follower_that_forwards_it_dies` | Closed at once |
| `writer_that_cannot_reach_a_new_leader_stays_open` | Closed after 1.0 s |
| `test_role_and_its_release_survive_a_restart_of_the_log` | The second open succeeded |
