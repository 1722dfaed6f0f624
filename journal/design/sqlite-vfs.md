# The SQLite VFS

SQLite's pager assumes a local file and advisory locks. The VFS has to turn that into snapshots and
atomic commits, with no wrong result from any setting that SQLite accepts. Each decision below was
checked in the source of SQLite 3.55 (`pager.c`, `btree.c`, `vdbeaux.c`, `backup.c`) and is tested on
3.55 and 3.40.1.

## The commit point

`xSync` is wrong three ways: `synchronous=OFF` skips it, a rollback calls it, and
`pager_end_transaction` truncates after it. `SQLITE_FCNTL_COMMIT_PHASETWO` comes last and only on a
commit. Two things in the source shaped the rest:

- With a super-journal, `vdbeCommit` ignores errors from phase two. So refusals are made in phase one (`SQLITE_FCNTL_SYNC`, which is sent even with `synchronous=OFF`).
- `pager_error` drops the page cache only for `SQLITE_IOERR` and `SQLITE_FULL`. A fenced commit that returned `SQLITE_READONLY` would leave its pages cached as clean. Phase two therefore returns only I/O errors.

## Validating SQLite's own page cache

SQLite keeps its cache between transactions if 16 header bytes, the change counter among them, are
unchanged. That fails here: a deposed primary's lost commit and its successor's commit have the same
counter, the counter wraps after 2^32 commits, and `locking_mode=EXCLUSIVE` stops it.

Refusing a commit that does not move the counter fixes only the last. Instead, every commit rewrites a
superblock (the file's size and name, 108 bytes), whose `page_lsn` is the file's version. When it
differs from the connection's last, the VFS answers that one 16-byte read with an impossible value.
The same mechanism makes a connection reread a WAL-mode header that the VFS has rewritten on import.

## Refusals by state, not by text

| Cause | Detected by |
|---|---|
| `journal_mode=OFF` | The pager's journal (`SQLITE_FCNTL_JOURNAL_POINTER`) is closed in phase one |
| `locking_mode=EXCLUSIVE` | The VFS releases the lock itself at commit, so the next write arrives without one. With `allow_attach=1`, each shared lock also queries the pragma |
| Several databases | `sqlite3_txn_state` of every schema, in phase one. The super-journal alone is not enough: `journal_mode=MEMORY` skips it |
| `RETURNING` in autocommit | A running statement that writes and has columns, when the write lock is requested |
| `fork` | A `pthread_atfork` handler sets a flag, which costs a load for each call instead of a `getpid` |

No way was found to make `RETURNING` safe: the changed pages are in SQLite's cache until the statement
ends, and `sqlite3_db_cacheflush` skips referenced pages, page 1 among them. Letting a forked child
start a new compute was rejected: `parking_lot`'s process-wide table lists the parent's parked threads.

A marker file beside the cluster file used to protect the database from the `lag` fault's filler. An
open by `address` could not create it, so the fault now reads the superblock's magic number instead.

Three more causes turned up while reading the source. Shared-cache mode matches files by path, so two
clusters with a database called `bank` would have been one: every open now gets a unique path. A file
name that was ignored would have made `file:a` and `file:b` the same database. And selecting the VFS
with no URI would have opened a local file without a word.

## What SQLite keeps without telling the VFS

A connection that inherited exclusive locking from another VFS's main database read a total of 1,000
after another had committed 1,001. Querying the mode at each shared lock fixed that, but not a pragma
that runs while the lock is held. `sqlite3Pragma` sends `SQLITE_FCNTL_PRAGMA` to the main file alone and
then sets a flag in every pager. With that flag, `pager_unlock` and `sqlite3PagerSharedLock` call nothing.

| Way to keep `ATTACH` | Why it fails |
|---|---|
| An authorizer, trace or progress callback | A connection has one of each, and the application can replace it |
| Wrap the main file's methods | `:memory:` has no open file, and `sqlite3_deserialize` replaces the main database, even a Porthold one |
| Check in `xFetch` or `xRead`, with `cache_size=0` | Page 1 is never fetched, and pragmas can undo both settings |
| Join the transaction with a virtual table, and check in `xCommit` | Only a write statement joins, and an autocommit read can be suspended between rows |

So `ATTACH` is refused by default, except at a fixed `lsn` and for `VACUUM INTO`. `allow_attach=1` keeps
it, with the partial check, for joins across clusters. `xOpen` cannot tell an attached file from a main
one, so the role is now taken later: a refused `ATTACH` with `takeover=1` would have fenced the primary.

Every use of `exclusiveMode`, `noLock`, `tempFile` and the schema cookie was then read, for more of the kind:

| Route | Result |
|---|---|
| `SQLITE_DEFAULT_LOCKING_MODE=1` | Applied after automatic extensions run. Such a build is now checked at each shared lock |
| The writer queue's cached schema | SQLite had committed a `CREATE TABLE` that the log then lost. The next primary's table got the same schema cookie and root page, so a statement on the lost table changed the other. The queue now resets the schema after a failed commit. A plain connection does so itself, since its `COMMIT` fails |
| A queued function that leaks a running statement | The shared lock outlived the queue's write lock, so the page cache was never validated. Refused |
| `nolock` and `immutable` in `ATTACH`; other spellings of the pragma | Refused already, and now tested |

## Large transactions

One log record holds at most 1 GiB. Bytes past the file's size are defined as unspecified, so a
transaction sends its appended blocks ahead in commits of 8 MiB, and only the last commit moves the
size. An import of any size is then atomic, in constant memory. The price is that a new page is logged
whole instead of as a difference from zeros. The tests fill unwritten pages with random bytes to keep
the VFS from relying on them.

Overwrites cannot be staged that way, and are limited to 960 MiB. Not built: copying the file to a
second range of pages and switching the superblock, which would lift that limit for `VACUUM`.

## The default position on a replica

The client port defaults to `LATEST`, because a pool or balancer can send a client anywhere. A SQLite
connection stays in one process, and each autocommit statement is a transaction. From Python, on a
shared machine, cached point reads ran at 176,000 to 310,000 a second from the visible LSN and at 988 to
1,397 with a round trip to the log each. So the default is the visible LSN, and the cases in which a
user expects a commit to be visible are covered separately: every open is linearizable, a replica
connection in the primary's process shares its compute, and tokens cross processes.

## Scans

On a cold 157 MB database with fetches of 1 to 5 ms, `PRAGMA integrity_check` did not finish in a minute,
while an export took 1.2 s. It took three diagnoses, on a shared machine:

| Guess and change | Result |
|---|---|
| `checkTreePage` visits children in descending order, and the cache reads ahead only forwards. Prefetch backwards from the VFS (commit 029d40d) | Backward scans of 126 MB took 0.5 s, but a forward one still took 16.5 s |
| SQLite reads each block as two halves, and the second read replaced the cache's scan state. Keep it | Forward: 0.82 s. But beside 30,000 payments/s, a sum of 157 MB still ran past the 60 s of retention, and one sequence of scans still stalled `integrity_check` for over 12 s (cause not found) |
| A prefetch loads the newest version. With uniform payers every block changes within a second, so the scan's older snapshot fetched each again, one at a time. Read up to 512 blocks in one batch at the snapshot's LSN, into a buffer of the transaction | Idle: 0.8 to 1.0 s in either direction, and the stall is gone (1.8 s). Beside 33,000 payments/s, two replicas completed 14 sums of 726 MB in 25 s, where they had completed none |

The buffer replaced the backward prefetch. It is synchronous, so idle backward scans are slower than
with prefetch. The cache's own readahead fetched newest versions that a busy scan cannot use, so the VFS
turns it off. A cold `integrity_check` of 157 MB took 1.5 to 1.9 s without it and 1.7 to 1.9 s with it.

## What the differential test found

Three failures in the first 400 seeds, none in the 12 that `cargo test` runs. Seed 60 was a real defect:
an idle writer queue replied before it released the write lock, so its client's next write could get
`SQLITE_BUSY`. Seeds 139 and 173 were the test's: "index already exists" is raised from a connection's
cached schema, on a plain file too (reproduced), and the two sides refreshed theirs at different times.
The statements now say `IF NOT EXISTS`. Three injected defects (no cache invalidation, a dropped block,
layers in the wrong order) each failed the suite.
