# Clients, embedding and SQLite (0.4.0)

## Found

`rtree_timeout_commits_half_transaction`, `rtree_timeout_freezes_snapshot`, `sqlite_copy_commits_to_original`,
`client_misses_moved_primary`, `embedded_compute_misses_moved_nodes`, `open_commit_never_settles_after_restore` and
`attach_without_vfs_writes_local_file`.

## Held

| Test | Count |
|---|---|
| Large transactions, savepoints, `VACUUM`, backup and auto_vacuum beside a local file; 3 of 4 runs with pauses and kills | 118 transactions, 69 comparisons |
| Transient fetch timeouts under FTS4, FTS5, R-tree queries, foreign keys and `ANALYZE` (no R-tree writes) | 18,568 results compared, 4,562 errors |
| `WriterQueue` with FTS4, FTS5, R-tree and DDL under faults and takeovers. Each run was cut short by the R-tree bug | 5,543 commits, none lost or repeated |
| Python and Node examples, and the Rust client with `Commit::resume`, under 16 pauses and kills | 97 payments, 281 dashboards, 4,425 commits |
| A SQLite process (2 runs) and a Rust client (1 run) left running across a restore | No stale read or lost later commit |
| Read and write transactions of 150 s on an otherwise idle database; `cache=shared` on two clusters | One run each |
| An `UPDATE` of 11 million small rows (506 MiB) | 31 s, 2.8 GB, and the primary kept its role |

## Leads, not run

- Other code that ignores a transient read error: R-tree's `UPDATE` and `DELETE`, Geopoly, third-party virtual tables, and an SQL function that runs a nested statement.
- After a restore onto new addresses, a process with one old SQLite connection reuses its old compute.
- `PRAGMA incremental_vacuum` that is not stepped to its end defers later autocommit writes to its reset, whose failure drivers ignore.
- `takeover=1` that loses a race to another takeover says "add takeover=1" (seen, not examined).
- Blocks that a rolled-back transaction has spilled are never discarded. Commits near 1 GiB.
- The exit handlers of c3f058f and the upload allowance of 730e7d4 were not tested again.
