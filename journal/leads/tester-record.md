# Recorded histories: what held, and open leads (fdfdb3a and 0593ee7)

Found: `cached_damage_is_never_rebuilt`, `rebuild_fills_source_disk`, `large_commit_exceeds_service_memory` and
`interrupted_rebuild_drops_copied_run`. No run lost a commit or returned wrong bytes.

## Held

| Test | Count |
|---|---|
| `history_load.py`: `import` (seed 81), `restore`, `mixed`, `pages`, `warm`, `clocks`, and `log` twice | 8 runs |
| Rust client under the same faults, with old disks and dropped futures: values, `page_lsn`, conflicts, order and resends against a model | 6 runs, 7.7 million commits (up to 13,000 a second), 23 million slices. A planted lost commit was detected |
| SQLite: plain and queued writes, takeovers, kills and pauses, with log and page faults but no link faults | 3 runs, 21,954 commits, 30,219 read transactions |
| Damaged or emptied page copies on disks of the documented size, with 86 kills and pauses of either copy during the rebuild | 41 of 41 recovered and matched the model |
| SQLite transactions of 940 MB, one with a killed log leader, then a restart of every node | 2 of 2 atomic. One of 1,040 MB got `SQLITE_FULL` |
| Undated ids, with the log nodes' monotonic clocks advanced 45 hours, 8 restarts and 4 wiped disks | Kept at 23.5 hours, and expired by 27 to 29 |
| Truncation after a restore of the log alone, with restarted page nodes that had seen the lost history but not applied it | 1 of 1 |

Four earlier Rust runs are not counted. Their checker took a future that was dropped before its first attempt as open, and one also ignored
`fill_seed`. Two were repeated with their seeds after the correction, and passed.

## Leads

- `PRAGMA quick_check` returned a failed page read as a row (`failed to get page`, once with code 266) instead of an error, 3 times
  under faults. The final `integrity_check` passed. A monitor could take it for corruption.
- Directory syncs were only read, in the log's writer and the page store. None was missing, but no test drops unsynced names.
- The runs did not count log snapshots, so they may not have reached a follower's installation of one.
- Not run: service nodes under a memory limit during a large commit, and a pin that fills both page disks.
