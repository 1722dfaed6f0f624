# Operator's tools: leads from reading c5f2325

Nothing here was run. Every lead of operator.md, upgrade.md and pages.md remains untried. Paths are in `crates/`.

## Leads, likeliest loss first
- porthold-log/src/consensus/recovery.rs, `check_failure_budget`: `has_history` needs a term above 0. Two `Created` disks and one
  `Rebuilding` disk at term 0 count as one lost disk, and `check_observations` then waits for no page node. This supports the lead in
  upgrade.md (L3), if a damaged manifest gives term 0. Try it with the page nodes and computes stopped.
- porthold-log/src/service/id_export.rs, `serve_export`: if every recent file starts above `through_lsn`, `earlier_age` is that of a
  file from after the backup. This supports the lead in upgrade.md: after `export --at` an old pin, a later id may get `EXPIRED` (X8).
- porthold-cluster/src/backup/import.rs, `open_raw_pages`: a backup is refused only if its header parses. One with a damaged header or a
  newer version, and a size that is a multiple of 8,192, would overwrite pages under `--raw` (X10). Compare the magic number instead.
- porthold-cluster/src/files.rs, `list_entries`: an unreadable directory counts as empty, so under `EIO` the guard of
  `DataDirectory::lock` would accept `--create` on a directory with data (D8).
- porthold-cluster/src/backup/import.rs, `import`: it waits for a primary first, so a running target without one should be refused.
- porthold-cluster/src/data_directory.rs, `lock`: `--create` on a lost page disk writes no `rebuilding` marker (D12), as upgrade.md says.
- porthold/src/commands/credentials.rs, `run_credentials`: `node.crt` and `node.key` are replaced separately, so a failure between them
  leaves a mismatched pair until the command is repeated. The parent of a new credentials directory is not synced.
- `DataDirectory::lock` and `import_into_new_database` create missing ancestors, but only the immediate parent is synced afterwards.

## Read, with no defect seen
- The backup format has checksums, numbered records and an end marker, and `import` verifies it before writing.
- `export` syncs the file and its directory. A page node syncs each run and its directory.
- The admin port's `/command` and `/isolation` require the read-write token.

## Not examined
- The read-only token on the service ports, certificate expiry, rolling certificate changes, exports under faults, and upgrades.
