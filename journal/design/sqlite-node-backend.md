# SQLite reads a compute node's cache

## The problem

Each process of an application was a compute with a private cache. Sixty-four workers fetched and held each page 64 times, every deploy
discarded those caches, and a child that was forked from a preloaded application was refused.

## The design

A store has one of two backends, an embedded compute or an attached node. A connection reads through a `StoreReader`, for which a snapshot is only an LSN.
The prefetch is shared, and each backend has a `PageLoader`.

| Question | Choice | Other options |
|---|---|---|
| Lend SQLite a cached page, as an embedded compute does | No: it is copied into SQLite's own cache. An attached reader holds no pin, so the node may reuse the frame | |
| The life of an attachment | The process's, with a pool of connected readers. A change of the cluster file's inode or time replaces it | One for each connection costs a handshake and new page tables for each request |
| An open | Keeps its round trip to the log, so a request that opens a connection sees every acknowledged commit | A lease as long as an embedded primary's would delay each failover by 0.8 s |
| `role=primary` through the primary node | Reads at `MIN` under a [lease of 50 ms](../bugs/sqlite/replaced-node-serves-stale-sql.md), and otherwise asks for `LATEST` | The role alone gave stale reads after a pause |
| `role=primary` through a replica node | Each read asks for `LATEST` | With `MIN`, a failover would silently make one worker miss another's commit |
| `fork` | The shared tables are behind one mutex that `pthread_atfork` holds across the call | Refusing the child, as for an embedded compute, rules out `gunicorn --preload` |
| A prefetch's reply | One byte. The page arrives in shared memory. After a prefetched page has missed, as one does that has changed since the snapshot, replies are whole pages | Whole pages always: the unread replies of a query that stops early would stay in the node's shared buffers |

## Measurements

`benchmark cold --node` on 1.08 GB, on 32 cores at a load average of 55 to 90, so only the counts are reliable. Each cell is the median and the worst of three or five parameters.
Run 1 still had the node's readahead. In run 3, the local file's warm queries took up to 13 times as long as in run 2.

| Query | Run 1, cold ms | Run 2 | Run 3 | Most fetches for each page, runs 2 and 3 | Warm ms, and the local file's, run 2 |
|---|---|---|---|---|---|
| `history` | 36, 47 | 56, 61 | 55, 68 | 1.00 | 0.034, 0.046 |
| `join` | 104, 123 | 95, 99 | 230, 349 | 1.39 | 0.14, 0.11 |
| `merchant_total` | 134, 172 | 183, 197 | 456, 908 | 1.01 | 2.9, 6.2 |
| `last_three` | | 27, 34 | 32, 35 | 4.89 | 0.011, 0.015 |

`history` was slower in both runs with prefetches at the lowest priority. On 249 MB with that priority it took 38 ms, so load is the likelier cause, but no quiet run has separated them.

An open, one lookup and a close took 0.60 and 0.73 ms, against 0.22 and 0.24 ms on the local file, and 3 ms on an embedded replica. The open's round trip to the log is the likely difference.

## URI parameters

| Driver, by its source | Takes for itself | Change |
|---|---|---|
| JDBC (xerial) | The name of every pragma that it knows | `cache_size` is also `compute_cache_size` |
| mattn/go-sqlite3, modernc | `vfs`, and names that start with `_`. modernc repeats `_pragma` | Such names may repeat. A repeat was refused |
| SQLAlchemy | `uri`, `timeout`, `isolation_level`, `detect_types`, `check_same_thread`, `cached_statements` | None |
| sqlx | Refuses all but `mode`, `cache`, `immutable` and `vfs`, and percent-decodes the path | No spelling helps. The manual says to encode the `?` |

JDBC, the Go drivers and sqlx were not run.
