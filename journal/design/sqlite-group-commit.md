# Group commit for plain SQLite transactions

A plain connection held the write lock until its commit was durable, so all connections together made one commit for each round trip to the
log: about 500 a second. [The writer queue's entry](sqlite-writer-queue.md) called early release unsafe, because SQLite returns rows and errors
with no call to the VFS. The [statement trace](sqlite-statement-trace.md) has since given the VFS the start and the end of each statement.

## No pending byte reaches SQLite

The two sections after this one describe the first design, which let SQLite read pending changes and guarded each way out. Testers found five more ways
([the bugs](../bugs/sqlite/row-count-shows-lost-commit.md)), and the guards crashed FTS5 twice. The list could not be completed, so it is deleted. Now a read of bytes that
a pending commit has written waits, in `session/durable_reads.rs`.

| Question | Chosen | Rejected |
|---|---|---|
| Which reads wait? | Those that overlap a pending patch | Comparing bytes: an acknowledged change and its lost reversal cancel out, and the read then shows the lost one |
| Every commit changes the header's change counter | SQLite gets the snapshot's value, and the difference is added to what it writes | A wait, which ends all sharing. Leaving the difference out, which lets the counter go backwards |
| The page count and the freelist | They are content, and wait | |
| Scripts through a node | No wait if the bytecode check of the queue passes, the schema is the checked one, and there is no hook, trace callback or progress handler | "The connection has no functions", which Django and SQLAlchemy never meet. Always waiting, which gives one script for each round trip |

One-row updates a second, from 16 Python processes through the primary's node, on 4 cores at a load average of 47:

| | Before | After |
|---|---|---|
| Plain transactions, one row | 3,910 | 593 |
| Plain transactions, uniform over 20,000 rows | 3,174 | 3,004 |
| Scripts, one row | 3,049 | 3,105 |

`benchmark commits --accounts 200000` afterwards, in commits a second, on 4 cores at a load average of 20 to 34. In one run on 32 idle cores, 0.5.0 had 4,875 for `cached`,
3,719 for `replica`, 188 for `cold` and 2,244 for `local`.

| `cached` | `execute` | `queue` | `replica` | `cold` | `cold-execute` | `local` |
|---|---|---|---|---|---|---|
| 617, 569, 602 | 2,061, 1,819, 2,077 | 1,789, 1,567, 2,028 | 537, 480, 578 | 174, 168, 170 | 1,248, 1,180, 1,054 | 1,884, 1,588, 1,526 |

## What waited

The lock passes on once a commit is sequenced. The next holder reads the snapshot under the pending records, and `pending_results.rs` makes
it wait before the application can learn anything from them.

| Exit | Where it waits | Why there |
|---|---|---|
| Rows and blobs | In `xRead` and `xFetch`, and at the statement's start | A row event cannot fail. Pages that an earlier write has read are in SQLite's cache |
| An error | At the end event, which resets the statement and replaces its code | The reset frees a message such as "UNIQUE constraint failed" |
| `ROLLBACK` | At its start, after releasing the lock | Nothing can replace `SQLITE_DONE` once the connection is in autocommit mode |
| The schema | At the read of page 1, if more than its counters differ | A lost commit and its replacement can share a schema cookie |
| An attached file | Like rows | A WAL file commits in phase one, and an unchanged main database gets no call before that |

Every commit changes page 1, so "the page has a pending change" would make every query wait. The VFS compares the bytes that were read instead, and
ignores the header's counters. Only pragmas return those, and they always wait. (`sqlite_dbpage` and `dbstat` could show them too.) With 4 KiB pages this also
keeps the first table's root, which shares a block with page 1, from counting as changed.

A wait is for the last pending commit, not for the page's. A later commit can restore a page's old bytes, and the transaction would then show half of it.

## Results with no callback

No callback covers `sqlite3_changes`, `sqlite3_last_insert_rowid`, the arguments of hooks and functions, or a writable blob on a page that SQLite has
cached. At first the manual called all of them provisional. A transaction that has seen a lost commit through one of them cannot end without an error:
its `COMMIT` and its `ROLLBACK` both fail. But the usual program does not get that error:

```python
with transaction.atomic():
    if not Order.objects.filter(id=7, is_paid=False).update(is_paid=True):
        raise AlreadyPaid
```

Django catches the error of the rollback and closes the connection. Go's `defer tx.Rollback()` and rusqlite's destructor ignore it too. So the client was told
"already paid" because of a payment that was lost.

| Option | Verdict |
|---|---|
| Wait at the end of each write that has read a pending page | It is sound, and ends group commit: each payment appends to the ledger's last leaf, which the previous one has changed |
| Run the write again on the durable snapshot, and wait if the results differ | The rowid of an append always differs |
| **Wait at the end of a write that has changed no row** | Chosen for every driver. A count above 0 reports the transaction's own effect, which needs its `COMMIT` on a local file too. Only `SQLITE_NOMEM` can replace `SQLITE_DONE`, so that is the error, and the wheel translates it |
| Wait unless the count is 1 | A double-entry insert of two rows would wait, and a count of 1 where the program expects 2 would still not |
| **Wait when the wheel's `rowcount`, `lastrowid` or `total_changes` is read** | Chosen. The `sqlite3` module reads them after every write, but the program sees only the attributes. Django and SQLAlchemy read them, so their writes to a changed page now wait, as their `RETURNING` did |
| **Treat a connection with an update or pre-update hook as if each statement returned rows** | Chosen. The fields were already located for scripts |
| Wait whenever a connection has functions of its own | Django and SQLAlchemy register some on every connection |

What remains has expected-failure tests in `group_commit.rs`: a count above 0 and the rowid outside the wheel, the arguments of functions, and the blob.

## Waiting for the lock

SQLite takes its snapshot before it asks for the lock, and under load that snapshot is always stale.

| Option | Verdict |
|---|---|
| Take the lock at `xLock(SHARED)` if a write is running | It cannot tell which database the statement writes |
| Wait in `xSleep`, as before | The waiter leaves the queue 10 times in its first 100 ms, nothing promises another attempt, and `busy_timeout=0` fails on a free lock |
| **Refuse the first request, and wait in a busy handler that is installed for that one call** | Chosen. It needs two more private fields, and deletes the tickets and the thread-local state |

## Scripts stay in the queue

The plan was to make `porthold_execute` a plain transaction and delete the [comparison of bytecode](sqlite-script-isolation.md). Commit 62e63f8a did.
These are `benchmark compare`'s payments a second from 512 threads, in three rounds on an idle 32-core VM:

| | 0.4.0 | With 62e63f8a |
|---|---|---|
| `WriterQueue` | 30,247 to 39,442 | 39,257 to 51,350 |
| `porthold_execute` | 33,389 to 35,768 | 4,186 to 4,428 |
| `BEGIN` and `COMMIT` | 479 to 517, on one connection | 3,939 to 4,030 |

So 61f22096 restored the queue for an embedded primary's scripts. Running them on one thread with their callers' connections is not possible: each caller holds its
connection's mutex. Scripts through a node, and those that compile differently, are plain transactions.

The queue itself lost its committer task and its layers. It takes the lock for each group, and so shares it fairly with other processes.

## Where a hold's time goes

30,000 holds a second leave 33 us each, and 10,000 leave 100. The queue's one thread needs 20 us for a payment. These are median microseconds from timers in the
VFS, on a VM at a load average of 55, where that thread needed about 50:

| Phase | Plain, embedded | Plain, node | Script, node |
|---|---|---|---|
| Decode the grant | 4 | 5 | 4 |
| Drop SQLite's cache, read page 1, begin | 20 | 23 | 26 |
| Three statements | 113 | 101 | 62 |
| Compute the differences | 15 | 8 | 8 |
| Submit | 31 | 8 | 8 |

Passing the lock between processes added 70 to 90 us on the idle VM. The profile is flat: `memmove` has 5%, and no other function over 3%. Each hold runs on a
thread that has slept for 63 others, so its code and data have left the core's caches. That and the hand-over stand between these rates and 10,000.

Running the script once just before it takes the lock, to warm those caches, cut its statements only from 41 and 46 us to 36 to 41, on its own connection or another.
That was with two processes at a load average of 90, and was not kept.

## Cold writes

A plain transaction cannot be repeated after a miss, as a queued one is. So after a miss under the lock, a connection runs its next 64 scripts or first statements on a
private connection first, without the lock, and rolls them back. Its own connection would call hooks and functions twice.

`benchmark commits --accounts 2000000 --processes 32`, one run of 3 s from an empty cache at a load average of 45: 812 scripts a second, against 121 transactions
that start with `BEGIN IMMEDIATE` and so fetch under the lock.

SQLite writes each failure of such a dry run to the process's error log, and an extension can neither read nor suspend that callback. `mptest` counts
each line as an error. Its four scripts through two nodes had 102, at a load average of about 150, and have none after these changes:

| Lines | Change |
|---|---|
| `no such function` | The run is skipped if its text calls a function that the caller has added |
| `no such table`, for a new one | It reloads the schema first |
| `interrupted` and timeouts | Its limit was 200 ms, which a busy machine exceeds. It is now 1 s, a million instructions or an interrupt of the caller |
| `cannot rollback` | It rolls back only an open transaction |

## Checks

Sixteen deliberate breaks each removed one wait or guard. Fifteen failed a test. The other, a script that only reads the database and writes a temporary table,
has a test now. `concurrent_differential.rs` passed seeds 0 to 81, and the single-threaded comparison seeds 0 to 119.
