# Operator's tools in 0.4.0: what held, and leads

## Found
`edited_fill_seed_passes_check`, `damaged_manifest_starts_new_history`, `embedded_compute_keeps_old_addresses`, `import_requires_primary`,
`up_hangs_after_removing_primary`, `old_pin_backup_expires_later_id` and `import_needs_parent_directory`.

## Held
- Upgrades from the builds of 0.1.0, 0.2.0 and 0.3.0, each after `SIGTERM` and after `SIGKILL`: 1,500 pages with their LSNs, a pin and about
  460 resent ids matched a model, also after every log and page node was rebuilt. Their backups and SQLite databases opened with the right bytes.
- 110 kills, moves and replacements of nodes under load and during exports, most to reused addresses with `SIGHUP`: 19,025 commits, no wrong
  page or id. 8 of the backups were imported, exported, imported again and marked as restored.
- 46 imports under kills, pauses and a lost log disk: 39 were whole, and the 7 whose command was killed served nothing.
- An export that could not pin failed with `TOOOLD` once the horizon passed it.
- The read-only token was refused for `promote`, `skip-page-nodes`, three faults and a SQLite takeover. It can export, without a pin.
  The gRPC guards of the log were only read.
- Issued certificates last until 4096. When an operator's own expired, open connections continued and `status` named the cause.
  A rolling renewal stopped commits until its second log node had restarted.
- A page node started with a flipped bit at each of 19 offsets of its `parameters` file.

## Seen, without a script
- After the import of an earlier release's backup without a `fill_seed`, a fifth of the pages had the wrong answer to "is the page LSN 0".
  Those backups omit discards, so `CHECKLSN page 0` probably passes for a discarded page.
- `import --raw` accepts a backup of an unknown version whose size is a multiple of 8,192 (X10).
- `SIGHUP` ends an export and leaves its `.tmp*` file.
- `remove-replica` removes a killed or paused primary.

## Not run
- A client's commit between an import's first check and its first epoch, followed by the import's death: nothing could read that commit.
- An embedded compute with edited parameters, which it does not check, or after log nodes have moved.
- `--create` on a lost page disk (D12), `EIO` in `list_entries` (D8), and a failure between the writes of `node.crt` and `node.key`.
