# The SQLite writer queue

SQLite has one write lock. A commit takes about 2.4 ms to become durable on three log nodes, and a
payment on a database of 10 times the cache misses 1.3 times, at 1 to 5 ms each. 30,000 payments a second
leave 33 us under the lock, so neither wait can happen there. Figures are by `examples/benchmark`, on a
shared 32-core VM unless they say otherwise.

## Plain connections held the lock until the commit was durable

[They no longer do](sqlite-group-commit.md), and the queue no longer has a task for its differences.

The cost is large: 414 to 428 commits a second, against 1,432 to 1,526 on a local file. Releasing the
lock once the commit is sequenced would let the next transaction build on one that may be lost, which
invariant 7 allows only if nothing that it learns is returned before that commit is durable.

The VFS can tell a writer from a reader at `xLock(SHARED)`, by the running statements, and it can make
`COMMIT` wait and fail. The obstacle is every other result. A client that retries a payment inserts its
unique key, and takes "UNIQUE constraint failed" to mean that the first attempt committed:

| The transaction | What SQLite lets the VFS do |
|---|---|
| A statement between `BEGIN` and `COMMIT` | Nothing. Rows, `changes()` and errors return with no call to the VFS |
| An autocommit statement that fails | Wait in `xUnlock`, but not fail: `sqlite3VdbeHalt` ignores the rollback's result, so the constraint error is returned even if the commit that caused it was lost |
| `ROLLBACK` after a decision such as "insufficient funds" | The same |

One safe form remains, not built: make a read wait whenever its page has a change that is not durable.
Only transactions on disjoint pages then overlap. Every append to a table changes its last page, so
payments would still commit one at a time.

What is safe is to hand over the whole transaction, so that one call returns one result.
`porthold_execute` does that for any driver, through the queue below. The queue's connection had to be the
host's own, since the extension must not call the SQLite that `rusqlite` links.

Plain connections do queue fairly. SQLite's busy handler calls `xSleep` between attempts, and the VFS waits for the
lock there. A release reserves the lock for the oldest waiter instead of handing it over, because
nothing promises that SQLite tries again.

## The queue

The queue controls when a result is returned, so it can run ahead of the log.

| Choice | Alternative, not built | Reason |
|---|---|---|
| Each job is its own SQLite transaction, and the VFS merges their pages | Savepoints in one transaction | Deferred foreign keys, `ON CONFLICT ROLLBACK` and I/O errors act on a whole transaction, so one job would fail the others |
| A miss fails the statement; the job is rolled back and queued again | The caller reads its rows first, on another connection | It needs nothing from the caller, and covers index and overflow pages |
| Differences are taken once for each group, by another task | For each job, in the writer's thread | The header and hot pages are logged once: 108 to 115 bytes a payment, at 40 to 54 payments a commit |
| The snapshot moves only to the queue's own acknowledged commits | The visible LSN | After a failover that LSN covers another primary's commits |
| A group with no changes still commits | Reply at once | The log's fencing is what proves that its reads were current |

A job that reads more than the cache holds would restart for ever, so after 64 misses it fetches under
the lock. No payment in any run did.

## Speed

| State | Database | Load average | Payments/s |
|---|---|---|---|
| First version | 157 MB | 78 | 6,037; 8,745 at a higher priority |
| Journal and blocks in reused buffers, and the cache's new miss path | 157 MB | 77 | 13,531 at a higher priority |
| Fetch tasks started off the writer's thread | 726 MB | 38 | 24,304 |
| mimalloc, and scans that complete | 726 MB | 24 | 33,012 |
| The same, paced at 30,000 | 726 MB | 45 | 22,094 |

The machine's load changed more than the code did, so these rows do not give each change's own gain.
The profiles say more. At first glibc's allocator took 28% of the writer's thread: `journal_mode=MEMORY`
allocates 1 KiB at a time, 17 times a payment, and each written block took 8 KiB. With reused buffers it
took about 13%, and with mimalloc and no task allocation about 2%.

That thread was then 97% busy at 30 us a payment, and 40% of it was `memmove`: each of four 4 KiB pages is
copied into the journal and the write set, and the cold ones into SQLite's cache. B-tree search takes
11%. A payment runs 2.3 times, counting restarts. What is left to try: savepoints for jobs that cannot
affect each other, which would copy hot pages once for each group, and a read-only first run on another
thread, which would remove most restarts.

## Under faults

The first figure with faults was 22,900 payments a second, at a load average of 31 to 44. The faults were
not the cause: on an idle VM the same queue made 33,101, although it fell to about 22,000 for the last
10 s, after the takeover. `top` showed two limits: the writer's thread, and one of each page node's two
workers, both about 90% busy. The page nodes served the primary's misses and the replicas' scans.

| Change | Its own effect |
|---|---|
| SQLite's cache from 500 pages to 48. Its pages are copies that are seldom reused, and 2 MB of them overflow a 1 MB L2 cache: `sqlite3BtreeTableMoveto` and `pcache1Fetch` took 14 to 22% of the thread | The thread's CPU for a payment, in three alternating runs: 23.1, 23.7 and 23.8 us, against 21.6, 18.7 and 19.1. One pair on the idle VM: 30,657 and 39,398 a second, but the first was profiled and its host was busy |
| 2,000 pages instead | 25.2 us against 22.5, in one run |
| The cache's readahead off, and 4 workers for each page node | Not measured apart |

Together, three runs with faults made 37,572, 41,112 and 41,135, and no second after the takeover was
below 29,000. The page nodes' code changed in between too, so the cause of the earlier drop is not proved.

## From Python

`porthold_execute` makes 33,000 to 36,000 payments a second from 512 Rust threads, but only 3,700 to 4,100
from 32 or 256 Python threads (780 to 850 with `BEGIN` and `COMMIT`). On 8 shared cores it made 5,600 to
7,700. There the writer's thread was 18% busy, and 70% of the Python threads' samples were in pthread
mutexes and condition variables, as the interpreter lock uses. Python's `sqlite3` releases that lock
several times for each statement: a `SELECT` of five parameters on `:memory:` fell from 573,000 a second
on one thread to 19,000 on 32. Not tried: several payments in one script, or a free-threaded Python.
