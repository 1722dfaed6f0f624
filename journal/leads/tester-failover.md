# The last SQLite, shutdown and log fixes, and the clients

Found: `table_list_loses_commit`, `forwarded_copy_commits_to_original`, `token_disables_leaked_lock_check`, `paused_log_hides_alias` and
`discovery_resets_slow_read`.

## Held

| Test | Count |
|---|---|
| The Rust client over TLS, under 87 shutdowns, kills, pauses, promotions and slow links, 15 of them followed by a paused shard | 343,663 commits, 197,669 cancellations, 111,231 uses of `Commit::resume` and 687,957 reads. None was lost, repeated or wrong |
| `SIGTERM` of a primary with a waiting read | 14 failovers in 2.2 to 2.4 s. Under load, 29 clean exits within 7.9 s |
| The Python and Node examples across 10 such shutdowns, with paused page nodes | 39 payments and dashboards |
| Random SQL with R-trees, FTS, cursors, blobs and SQL functions, and then a read | 10,026 sequences: none stale, 31 refused once |
| A SQLite session that is attached between two calls of a prepared `porthold_execute` | 5 of 5 recorded the change |
| An embedded SQLite primary that opens through a follower and closes, mostly after its link to the leader returns | 24 of 24 freed the role |
| Log nodes at their limit of 44 segments, killed in turn | All 691 commits kept. Commits resumed after truncation |

## Leads

- A candidate that is shutting down still takes a vacant role, and takes no commit. In 6 of 10 runs that made a failover last 2.3 s, not 0.3 s.
  The old primary may also keep winning against a distant candidate: not run, since the kernel had no `netem`.
- On a slow link, 3 to 6% of a Rust client's burst got the node's `OVERLOADED`, with timeouts of 50 to 60 s. One plain connection got none.
  The machine was overloaded.
- At a load average of up to 238, 163 commits returned over 0.3 s after their deadline. A second run, on one thread, had none.
- `client_link_collapse` missed its base rate once at a load average over 100, and passed twice afterwards.
- Not run: the embedded Rust API by itself, and a change of certificates under a running client.
