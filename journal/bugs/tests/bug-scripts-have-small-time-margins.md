# Some bug scripts fail after a brief stall

- **Found by** a developer, who ran 28 scripts at a time beside builds and a loop of syncs, with pauses of 50 to 500 ms every 4 s, and then read the newer scripts.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `write_lock_outage_outlasts_partition` | `disk I/O error` in the set-up | It created its table with the `timeout_ms=500` that only its trigger needs | The set-up has the default timeout |
| `integrity_check_reports_timeout_as_corruption`, `writable_schema_timeout_corrupts_index`, `rtree_connect_timeout_loses_writes`, `outage_reports_missing_table`, `rollback_is_interrupted`, `old_sqlite_pragma_ignores_failed_transaction` | None | The same, with 500 or 1,000 ms | The same. The connection under test keeps its timeout |
| `unauthenticated_clients_take_shared_buffers` | `SSLEOFError` on busy cores | The port closes a connection after 30 s without a token. Even on idle cores the script needed 22.6 s, 15.9 s of them for handshakes | Four threads open the connections, on cores of their own. It needs 15.3 s |
| `isolated_primary_keeps_role` | 86% of commits succeeded, of the required 90% | The rate depends on the machine's speed | Cores of its own |
| `stalled_holder_silences_waiters` | None | It read `write_lock_waiters` once, and a node omits that metric while its sequencer is busy | It waits for the value |

These have cores of their own too, because a step must succeed within 200 to 1,500 ms, or a deep pipeline must not be refused:
`deposed_primary_acknowledges_unchanged_write`, `deposed_primary_grant_reads_backwards`, `forwarded_commits_change_order`, `full_buffers_stop_tagged_connection`,
`integrity_check_reports_timeout_as_corruption`, `queue_ignores_timeout`, `read_only_client_exhausts_log_memory`, `rtree_connect_timeout_loses_writes` and
`writable_schema_timeout_corrupts_index`.

- **Test:** the scripts themselves. No check, limit or workload changed. They were not run again on a build with their bugs.
- **Cost:** none to the product.
