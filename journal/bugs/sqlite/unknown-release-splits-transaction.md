# A refused `RELEASE` of an unknown savepoint split its transaction

- **Found by:** a tester of the connectors.
- **Symptom:** With a trace callback set right after the open, a refused inner `RELEASE` returned to autocommit mode, and the next write committed alone.
- **Cause:** The callback hid the `SAVEPOINT`, so the library took the `RELEASE` for a failed commit.
- **Fix:** Such a `RELEASE` ends the transaction only if SQLite has rolled back under it, as it does for a commit. Otherwise the transaction stays failed.
- **Test:** `refused_inner_release_keeps_transaction`, with and without the callback.
- **Cost:** None.
