# A new trace callback hides a rollback

- **Found by:** the developer of [sqlite-statement-trace.md](../../design/sqlite-statement-trace.md), as the remainder of that fix.
- **Symptom:** A transaction sets a trace callback, and then rolls back under a temporary R-tree. The next `PRAGMA user_version` is old.
- **Cause:** The application's callback replaces the library's until the next lock, page read or SQL function, and this sequence has none.
- **Fix:** The lock no longer leaks, so no callback is needed. SQLite kept it because the R-tree's blob was open at the rollback.
  `module_blobs.rs` wraps the connection's R-tree modules, and closes the blob after each `xUpdate` and `xClose`.
- **Cost:** An R-tree insert from Python took 12.2 to 15.0 us of processor time before, and 13.9 to 14.2 us after, in three alternating runs on a loaded machine.
- **Fixed later:** [an attached database](new-trace-callback-keeps-attached-snapshot.md), and [SQLite 3.56 and later](../../design/sqlite-behavior-probes.md), which were not wrapped.
- **Rejected**, and not built:
  - A rollback hook that restores the tracer: `sqlite3_rollback_hook` would return the library's argument to a driver, which may free it as its own.
  - Restoring it at `SQLITE_FCNTL_PRAGMA`: that covers this script, but not a pragma from the driver's statement cache.
- **Test:** `untraced_rollback_under_an_r_tree_keeps_no_snapshot`, and `tests/bugs/manual/new_trace_callback_hides_rollback.py`.
  The five older tests of a leaked lock call `unwrap_rtree`, so that it still leaks. Their assertions are unchanged.
- **Review of those five**, by the tester of SQLite modules, who wrote neither version: **they are as strict as before.**
  Each gained only that call, which restores SQLite's own module. Each fails once the checks that it covers are disabled:

  | Disabled | Tests that fail |
  |---|---|
  | `release_leaked_lock` | `transaction_after_a_rollback_under_an_r_tree_has_a_new_snapshot`, and both `rollback_under_*_leaves_no_old_snapshot` |
  | That and `has_inherited_lock` | Also `lock_that_cannot_be_released_fails_only_a_stale_read` |
  | `may_have_leaked_lock`, or the checks for an R-tree in another database | `file_methods_refuse_a_lock_that_was_kept_with_no_event` |

  Without `unwrap_rtree`, the first three pass with all of these disabled, so they need it. The other two then fail, so it cannot stop working unnoticed.
