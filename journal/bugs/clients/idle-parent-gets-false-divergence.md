# Every child of an idle parent got `DIVERGED`, with no restore

- **Found by:** a tester of attached readers, and for SQLite the tester of recorded histories.
- **Symptom:** After the node's restart, 1,024 more epochs and a truncation, each new child of a forking engine failed every call.
- **Cause:** The children presented the parent's last position, and the node took an epoch that the log had forgotten for another history.
- **Fix:** Such a position is accepted unless it lies in the gap of a restore. Gaps are never forgotten, and nothing at that LSN is readable any more.
- **Test:** `idle_parent_gets_false_divergence` and `forgotten_epoch_fails_attached_reader`.
- **Cost:** None.
