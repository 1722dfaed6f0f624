# The Rust client, the embedding libraries and SQLite

**Found:** `forked_workers_share_epoch`, `connect_drops_uri_parameters`, `failed_commit_shows_its_header`, `diverged_compute_serves_snapshot`,
`export_adopts_old_wal`, `token_precedes_snapshot` and `largest_commit_closes_connection`.

## What held, in one run each

| Test | Count |
|---|---|
| `Cache` alone against a model, on one thread: pages of 64 bytes to 1 MiB, ids and LSNs near 2^64, redo errors, skips, guards, resizes and warm restarts | 2,079 seeds, 853,479 reads |
| `WriterQueue` with a cache of 1 MiB, FTS4, FTS5, an R-tree, savepoints and auto_vacuum, beside DDL and changes of the page size, under 27 takeovers, pauses and kills | 10,227 commits, 642 dropped futures, 94 unknown outcomes, 587 replica reads and backups |
| Random calls on three connections beside a local file: journal modes, page sizes, `VACUUM`, savepoints, cursors and the backup API | 3,383 calls, equal except for the prefix of a script's error |
| A connection for each request on three threads, with and without faults of the log's leader | 1,223 requests, no error |
| 60 threads with five kinds of write transaction | 1,376 commits, no error |
| A commit that times out, with SQLite 3.55: autocommit, `RELEASE`, `VACUUM`, `ANALYZE` and a backup | 19 of 19 gave `SQLITE_IOERR_FSYNC` |
| An incremental backup across commits, a rollback, a failed commit and `VACUUM` | 7 of 7 |
| `porthold_import`, the backup API and `VACUUM INTO` from UTF-16, WAL and auto_vacuum files, under open connections | 9 of 9 |
| An append of 1.09 GB, then `VACUUM` and an `UPDATE` past the limit | Both gave `SQLITE_FULL`, and the data was intact |
| SQLite workers that are forked after a close | 24 commits |
| An outage of all nodes for 35 s, transactions that outlast `retention`, and a fenced commit from Perl and Tcl | As documented |

## Leads

- Seen: if a large transaction fails to send its appended blocks while a read cursor is open, other writers get `SQLITE_BUSY` until that cursor closes.
- Seen: after a failed `RELEASE` under an open cursor, reads still fail once the cursor is closed. With apsw's `with`, SQLite reports an open transaction.
- Seen with SQLite 3.55: after a `VACUUM` that changed the page size and timed out, `serialize` returned the old length. Not compared with a local file.
- Seen: a connection's first `porthold_execute` gives `SQLITE_CANTOPEN` while the log is paused, where the manual says `SQLITE_ERROR`.
- Seen: `Commit::resume` with a `since` past the log's end gives `Unknown`, which no resend can settle.
- Read: forked workers that use `open_blocking` share a name, so `confirm_primary` may take a sibling for itself.
- Read: with the `fast-rng` feature of `uuid`, which an application can enable, forked workers could create equal commit ids.
- Read: `porthold_export` with no LSN exports an open cursor's snapshot, not the latest commit.
- Not run: JDBC and Ruby, whose drivers could not be installed; Go; the Python and Node examples; address changes; TLS; the Rust client under faults.
