# No lease decides a SQL read

A default SQL read includes every acknowledged commit. On the primary it skipped the log under a lease: 790 ms for an
[embedded primary](sqlite-primary-role.md), and 40 ms [through a node](sqlite-node-backend.md). `LATEST` had rejected a lease, because no clock may decide what a read returns.

`suspended_machine_reads_stale.py` shows why. It sets the reader's boot clock back by the length of a pause, as a resumed virtual machine has it, and 0.5.0 returned the
replaced primary's balance. The embedded lease used the same clocks. It was not run under a stopped clock, since a process with threads cannot change its time namespace.

| Option | Verdict |
|---|---|
| Check the lease against the wall clock too | A resumed guest has the old wall clock until it is corrected |
| A shorter lease | A stopped clock extends any length |
| **Ask the log for each default read** | Chosen. A node takes a `Latest` snapshot, and an embedded primary asks for the log's epoch. Concurrent reads share a request |

`consistency=session` reads locally, now in an embedded primary's process too.

## Cost

Operations a second from Python processes through the primary's node, on 4 cores that also ran the cluster. The builds alternated three times, at a load average of about 50.
"After" also has [the wait for pending pages](sqlite-group-commit.md#no-pending-byte-reaches-sqlite), which causes the fall on one row.

| Work | Processes | Before | After |
|---|---|---|---|
| A one-row `SELECT` outside a transaction | 1 | 177,874, 122,575, 150,842 | 4,310, 3,173, 2,908 |
| The same | 16 | 795,038, 529,224, 589,808 | 14,619, 28,382, 26,359 |
| A plain transaction, uniform over 20,000 rows | 16 | 3,450, 3,753, 3,217 | 2,666, 2,471, 2,341 |
| A plain transaction on one row | 16 | 3,837, 2,905, 2,763 | 494, 563, 579 |
| The same | 1 | 334, 404, 590 | 373, 411, 489 |
| A script on one row | 16 | 2,625, 2,810, 3,908 | 2,738, 3,116, 2,655 |

A default read on the primary also fails at once when the log is down, and not after the lease.

## What remains

A new primary still waits 50 or 800 ms before it commits, since during a rolling upgrade the primary that it replaces can have a lease. `porthold-compute/src/lease.rs` holds only that
wait, and can go once no supported release takes a lease.
