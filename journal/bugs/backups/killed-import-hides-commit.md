# A killed import makes an acknowledged commit unreadable

- **Found by** the tester of earlier leads, from the cost in `failed-import-serves-empty-database.md`. A client committed between the import's check
  and its fence, and the import was killed after the fence. Reads then get `TOOOLD`, and `promote` is refused.
- **Cause:** the fence raises the horizon whatever the log holds, and only the import lowers it again.
- **Fix:** the import's claim names the end of the log that it has checked, and the leader refuses it if the log has grown. The import then checks
  again, finds the commit, and leaves the primary alone. No code lowers the horizon any more.
- **Test:** `refuses_a_claim_whose_expected_end_has_moved` for the log, `tests/bugs/fixed/commit_before_import_fence_is_kept.py` for the import, and `tests/bugs/manual/killed_import_hides_commit.py`. That script now also accepts an import
  that exits without a fence, and still fails without the fix.
- **Cost:** a field in protocol 5, which is unreleased.
