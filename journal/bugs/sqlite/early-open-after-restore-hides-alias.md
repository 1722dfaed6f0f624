# An alias that opens while a restored log starts gets a second compute

- **Found by:** the tester of restored tails.
- **Promise:** A new transaction in the primary's process sees every acknowledged commit.
- **Symptom:** A reader that had seen no lost commit stayed open across a restore, and a primary opened by `localhost` while the log started. After 6 of 12 restores, a new reader by `127.0.0.1` missed 20 of 20 commits.
  It is a remainder of [restore-hides-alias.md](restore-hides-alias.md).
- **Cause:** `find_gaps` asks the log for the new handle, but uses the open compute's cached gaps. If that compute has not yet reconnected, they differ. It never stops, so both slots stay.
- **Fix:** `reaches_same_log_blocking` fetches the gaps at the current addresses of both handles. It uses the open compute's cached gaps only if its log gives no status within 3 s.
- **Cost:** An open by an alias makes one more connection to the log. A process still gets two computes if, after a restore, the log answers the alias but not that request.
- **Test:** `tests/bugs/fixed/early_open_after_restore_hides_alias.py`. A proxy delays the open compute's reconnection.
- **Review,** by a tester who did not write it: the rewrite is as strict. It has the same check, and forces the order that six restarts reached by chance.
  Builds before the fix had 20 stale reads in 3 of 3 runs, and the fix none in 3. It no longer covers a host name as the alias, or an open while the log starts.
