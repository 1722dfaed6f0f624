# Clients, embedding and SQLite (c5f2325)

Everything here comes from reading the source. Nothing was run, so nothing here is a find or evidence that a promise holds.
Paths omit `crates/porthold-` and `src/`.

## New leads, not run, likeliest first

- sqlite/database.rs, `open_store`: the process's table of computes is keyed by database id alone, and a hit ignores the URI's addresses.
  A cluster started from copied directories has the same id. With one open, an open of the other would read and commit to the first,
  with no error. To try: copy a stopped cluster, change its ports, run `mark-restored`, start both, open both in one process, and
  write through the second URI. Fix to try: compare the log nodes' addresses too.
- The same cause: after a restore onto new addresses, a process with one old connection would reuse the old compute, which never
  reaches the restored log and so never stops. New opens would time out until that connection closes (Q10).
- embed/cluster.rs, `open`: the cluster description is read once, and the documented replacement of a node relies on `SIGHUP`.
  Check whether an embedded compute follows page and log nodes that move one at a time.
- sqlite/difference.rs, `encode_blocks`: a block can give 256 `Write` operations, so an `UPDATE` of every small row within the 960 MiB
  limit can give 31 million. Check its memory, its deadline and whether the primary keeps its role (Q24).
- sqlite/session.rs, `spill_blocks` and `end_write`: blocks that a rolled-back transaction has spilled are never discarded.
- sqlite/queue/fetcher.rs: a job that waits for a page when its `WriterQueue` is dropped is discarded, although dropping
  the future "does not withdraw the transaction".

## Earlier leads, read again and not run

| Lead | From the source |
|---|---|
| client/client/commit.rs:224, a permanent error becomes `Unknown` | Agrees. It needs no `resume`: an open commit whose `SINCE` or `CHECKLSN` falls in a restore's gap gets `TooOld`, which becomes `Unknown` on every resend |
| client/client/commit.rs:186, `Overloaded` starts no search | Agrees. The refresh every 5 s remains |
| client/client/discovery.rs:133, an old address overwrites a new one | Agrees |
| client/client/link.rs:334, heartbeats on one connection | Agrees. A reply that is 5 s overdue resets all connections |
| sqlite/ffi/mistaken_file.rs:15, `ATTACH` and `VACUUM INTO` without `vfs=porthold` | Agrees: only `main` is checked |
| sqlite/ffi/vfs.rs:126, `staging/bank` and `production/bank` | Agrees: only the last component is the name |
| sqlite/database.rs:235, a takeover that times out skips the lease wait | Agrees. Check it after the fix of `failback_skips_lease_wait` |
| sqlite/queue/writer.rs:243, a restart after a successful `COMMIT` | Agrees. Any other ignored failure would report an error for a transaction that commits. No trigger is known |

The other leads of clients.md and sqlite.md, and all of review.md, were not examined.

## Still untested

Clients and embedded computes that run across a restore; `Commit::resume`; `WriterQueue` from Rust (try FTS5, R-tree and auto_vacuum with
a small cache); commits near 1 GiB; backup, `VACUUM`, savepoints, auto_vacuum and large transactions under faults.
