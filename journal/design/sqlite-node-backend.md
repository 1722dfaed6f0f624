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
| An open | Keeps its round trip to the log, so a request that opens a connection sees every acknowledged commit | A compute with a port takes no lease, and one would delay each failover by 0.8 s |
| `role=primary` through a replica node | Each read asks for `LATEST` | With `MIN`, a failover would silently make one worker miss another's commit |
| `fork` | The shared tables are behind one mutex that `pthread_atfork` holds across the call | Refusing the child, as for an embedded compute, rules out `gunicorn --preload` |
| A prefetch's reply | One byte. The page arrives in shared memory. After a prefetched page has missed, as one does that has changed since the snapshot, replies are whole pages | Whole pages always: the unread replies of a query that stops early would stay in the node's shared buffers |

## URI parameters

| Driver, by its source | Takes for itself | Change |
|---|---|---|
| JDBC (xerial) | The name of every pragma that it knows | `cache_size` is also `compute_cache_size` |
| mattn/go-sqlite3, modernc | `vfs`, and names that start with `_`. modernc repeats `_pragma` | Such names may repeat. A repeat was refused |
| SQLAlchemy | `uri`, `timeout`, `isolation_level`, `detect_types`, `check_same_thread`, `cached_statements` | None |
| sqlx | Refuses all but `mode`, `cache`, `immutable` and `vfs`, and percent-decodes the path | No spelling helps. The manual says to encode the `?` |

JDBC, the Go drivers and sqlx were not run.
