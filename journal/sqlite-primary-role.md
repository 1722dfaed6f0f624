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
