# The latest fixes of SQLite, the operator's commands and the log

**Found:** `table_list_hides_rollback`, `alias_opens_second_compute`, `export_after_rtree_rollback_is_old`,
`local_rtree_rollback_keeps_snapshot` and `normal_locking_resumes_old_snapshot`.

## What held

All data was on tmpfs, so nothing here tests syncs.

- About 620 random page node pauses under 38 statements (R-tree, FTS4, FTS5, DDL, pragmas), on SQLite 3.40.1, 3.45.3, 3.49.2, 3.53.4 and 3.55.0 with assertions. Only `table_list` hid a rollback.
- 20,900 `porthold_execute` calls with mixed timeouts, interrupts, pauses and 460 forks, on 3.40.1 and 3.53.4. Every stated outcome was true.
- 8 replacements of log and page nodes at new addresses under a SQLite primary: 3,364 commits and no error.
- 32 wipes under load, with 2 and 3 copies: no verification failed, and no commit was lost.
- Imports into empty, linked and nested directories, two at once, and after a killed one. Removal of a stopped primary is refused.
- A follower killed just after a lossy leader resigned: a gap of 0.4 s. A lossy follower caused no resignation.
- 4 kills of the leader just after a follower resumed 150 MiB behind, and one run of the history checker's `log` profile.

## Leads

- A killed import leaves `.porthold-import-*` in the target, and no later command removes it.
- A log node whose disk another program fills to the last byte stays `failed` until it is restarted with free space. `docs/internals/log-service.md` describes only the full state that ends by itself.
- From the code: an embedded compute takes the addresses of any one node that has its database id. A restored copy that reuses one old admin address could redirect it.
- From the code: closing a primary resigns within `timeout_ms`, so a very short one may leave the role held.
- Not run to the end: the `restore` profile. Not run: Node's SQLite, hooks on versions other than the tests', slow links, confirmed snapshot transfers, slow lookups, the umask and cgroup limits.
