# One unreadable file keeps a node from starting

- **Found by** the tester of earlier leads. With `EIO` on its manifest, a log node exits at every start, until an operator empties its directory.
  With a flipped bit there it rebuilds. No data is lost.
- **Cause:** `read_manifest` returns the read error, whereas an unreadable segment or id file counts as a lost disk. `read_owner` does the same for
  `identity`, and `sync_files` for a run that cannot be opened, although `docs/internals/page-service.md` says that such a run counts as corrupt.
- **Fix:** all three treat `EIO` as damage. Any other error, such as a missing permission, still stops the start.
- **Test:** `tests/bugs/fixed/unreadable_file_prevents_start.py`, and by hand with `--page`. A run that cannot be opened was not tried.
