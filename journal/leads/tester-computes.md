# Earlier leads of computes, the cache, clients and SQLite

One row for each lead that could lose data or answer wrongly. "Fixed" is from the journal, and was not run again unless the row says so.

## SQLite

| Lead | Result | Evidence |
|---|---|---|
| An unfinished `incremental_vacuum` defers later commits | Found | `unfinished-pragma-hides-failed-commit.md` |
| Other code that ignores a read or lock error | Found | `statistics-timeout-ends-transaction.md`, `table-list-hides-lock-timeout.md`, `metadata-timeout-ends-transaction.md` |
| `staging/bank` and `production/bank` are one name | Found | `database-name-ignores-directory.md` |
| Read errors under R-tree's `UPDATE` and `DELETE`, Geopoly, and a function's nested statement | Held | Each fetch of a statement failed in turn, beside a local file: 568 failures on 3.55.0, and at least 217 on 3.40.1. Only `table_list` ignored one |
| Read errors under backup, `VACUUM`, export, savepoints, blobs, auto_vacuum and scripts | Held | 926 runs, over the first 45 fetches of each. All 12 wrong results were the statistics bug |
| Third-party virtual tables | Not tried | |
| `count_changes` returns before the commit | Fixed | `blob-commit-failure-unreported.md` |
| A takeover that times out skips the lease wait | Fixed, and held | `failback-skips-lease-wait.md`. 17 commits after such a timeout, none inside the lease |
| Two takeovers race | Held | 15 races, with no stale read. The loser is still told to "add takeover=1" |
| `WriterQueue` from Rust, a restart after `COMMIT`, a function that panics | Held | FTS4, FTS5, R-tree, DDL and auto_vacuum, a 2 MiB cache, 33 faults: 14,222 commits, 912 failures, 264 unknown outcomes, 52,194 restarts. None lost or repeated |
| A panic of the queue's own thread | Not tried | No trigger is known |
| Dropping a `WriterQueue` discards a job that waits for a page | Not tried | Such a job was never acknowledged |
| `ATTACH` without `vfs=porthold` | Found earlier | `attach_without_vfs_writes_local_file` |
| A copy with the same database id shares a compute | Fixed | `sqlite-copy-commits-to-original.md` |
| An old connection after a restore onto new addresses | Held | 3 runs: all addresses new, one log address kept, the page addresses kept |
| An embedded compute and nodes that move | Fixed | `embedded-compute-misses-moved-nodes.md` |
| Spilled blocks of a rolled-back transaction | Held | 12 rollbacks of up to 19 MB, 4 after a failed spill, then appends and a cold export. Disk use was not measured |
| Commits near 1 GiB, and an `UPDATE` of every small row | Held earlier | `tester-record.md`, `tester-clients.md` |
| A close in an exit handler | Fixed, and held | `close-in-exit-handler-aborts.md`. Its script passes, but has no replica connection |
| Django, and `address=` | Held | 434 transactions with savepoints, under 18 pauses |

## Cache and commits

| Lead | Result | Evidence |
|---|---|---|
| `skip_to` after a diverged lineage | Found | `cache-keeps-lost-history.md` |
| A warm restart of `Cache` alone | Held | 18 combinations of lineage and end. Only an equal position kept its page |
| A second kill after a warm restart, prewarm under writes, a rolling change of `log_page_reads` | Held | 222,000 slices matched a model, over 12 double kills, 6 empty starts and 6 log restarts. Lost pages and roll-forward were not measured |
| A saved cache of an earlier release | Held | From c5f2325 only: 6,000 pages, after 600 commits that it had missed |
| A reader races with a shrink | Fixed | `resize-on-full-shared-memory-crashes.md` |
| 40 replicas with 2 GiB of lag | Not tried | It needs the whole machine |
| The conformance suite | Not tried | |
| A resend whose read failed has 2 ms for its lookup | Held | 300 of 300 got their LSN, on an idle primary. Not tried under load |
| Failover with a full id table and a wiped log node | Held | `history_load.py`, `forget`, seed 311: 76,332 outcomes, 10 promotions, 2 wipes |
| The 24-hour expiry, wrong clocks, one-way cuts | Held earlier | `tester-record.md`. Its `mixed` and `clocks` profiles draw those faults |
| `serve_commit_ids` reads files that it has not pinned | Not tried | |

## Clients

| Lead | Result | Evidence |
|---|---|---|
| `SESSION` accepts a token past the log's end | Found | `session-past-log-end-is-accepted.md` |
| Tagged `SESSION` requests | Held, and found | 30,700 refused over two restores. The third restore gave `saved-position-ends-gap-in-lost-history.md` |
| A Rust session and an open commit across a restore | Held | One run: the session got `TOOOLD`, and the commit ran once |
| The Rust client over a Unix socket | Held | 800 commits and reads, over 8 stops of the primary. It refused another database at that path |
| A full client port | Held | 200 refused pipelines, and none ran |
| The admin port's write routes with the read-only token | Held | `promote`, `wipe-cache` and `isolate` are refused |
| `/reload` and the framed ports with that token | Not tried | |
| A permanent error becomes `Unknown` | Fixed | `open-commit-never-settles-after-restore.md`, for `TooOld`. `Invalid` stays open by design |
| An old `CLUSTER.NODES` overwrites an address | Fixed | `client-misses-moved-primary.md` |
| A restart record with mode 0666 is used | Not tried | |

## The fixes, on 8b0f273

Failing each fetch in turn (680 runs on 3.55.0) showed only `metadata-timeout-ends-transaction.md`. Two more series, one on 3.40.1, ended
early with no wrong result, when an open exceeded its timeout of 150 ms. Django held for 240 transactions.

## Leads about availability or resources

None was run.

- Fixed: the budget of tail copies (`lagging-shard-refuses-other-shard.md`), a read on an isolated replica (`commit-waits-on-deposed-primary.md`), a lossy leader (`lossy-log-leader.md`).
- Cache: roll-forward after a failed log read, a shared load's `Overloaded`, copies under replay's lock, a relay child's memory, a 48 GB cache, `RLIMIT_FSIZE`, the space check, and `--cold` with another user's file.
- Commits: a full budget just after a restart, loading ids on a slow link, large id snapshots, `retire_discards`, and admission on a slow log.
- Clients: `Overloaded` starts no search, heartbeats on one connection, the timeouts of repeated reads, held buffers, `record_position`, the upload allowance, and storms of resends or connections.
- Other: a second `credentials` run, certificate expiry, long uptime, the `unsafe` blocks, and `protobuf`.
